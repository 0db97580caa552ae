"""Data-parallel training whose result is a pure function of the data, the seed and the program.

Names are imported on first use, so that the command line can start without the worker's library.
"""

from importlib import import_module
from typing import TYPE_CHECKING

from samestep.worker.start.restart import begin_script

if TYPE_CHECKING:
    from samestep.core.errors import DataError, JobFailed, SamestepError, UsageError
    from samestep.core.order.order import Order
    from samestep.data.manifest import Manifest
    from samestep.data.phases import Phases
    from samestep.postmortem.load import load_sharded, load_state
    from samestep.worker.group import Group
    from samestep.worker.job import Job, join
    from samestep.worker.sharded.holder import Piece
    from samestep.worker.sharded.sharded import Sharded
    from samestep.worker.step import Part, Step

__all__ = [
    "DataError",
    "Group",
    "Job",
    "JobFailed",
    "Manifest",
    "Order",
    "Part",
    "Phases",
    "Piece",
    "SamestepError",
    "Sharded",
    "Step",
    "UsageError",
    "join",
    "load_sharded",
    "load_state",
]
_MODULES = (
    "core.errors",
    "core.order.order",
    "data.manifest",
    "data.phases",
    "worker.group",
    "worker.step",
    "worker.sharded.sharded",
    "worker.job",
    "postmortem.load",
)


def __getattr__(name: str) -> object:
    if name == "torch":
        return import_module("samestep.torch")
    for module in _MODULES if name in __all__ else ():
        if found := getattr(import_module(f"samestep.{module}"), name, None):
            globals()[name] = found
            return found
    raise AttributeError(f"module 'samestep' has no attribute {name!r}")


begin_script()
