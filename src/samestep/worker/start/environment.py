"""The code, libraries and hardware of a program. The ledger keeps them to explain drift."""

import os
import platform
import sys
from contextlib import suppress
from pathlib import Path

import numpy as np

from samestep.device import cuda
from samestep.state.tensors import imported_torch
from samestep.system.own_code import is_own_file
from samestep.worker.start.program import Program, digested


def own_code() -> dict[str, int]:
    """A digest of the script, and of each of the program's own modules that it has imported.

    The names, such as `train.py` and `models/gpt.py`, are the same on every machine.
    """
    if Program.running:
        return dict(Program.running.digests)
    found: dict[str, int] = {}  # There is no launcher, so Python has read the files itself.
    for name, module in list(sys.modules.items()):
        path = getattr(module, "__dict__", {}).get("__file__")
        if isinstance(path, str) and path.endswith(".py") and is_own_file(path):
            with suppress(OSError):
                found |= digested(name, path, Path(path).read_bytes())
    return found


def started_as() -> tuple[tuple[str, ...], str]:
    """The command and the working folder as they were before the program could change them."""
    program = Program.running
    return (program.command, program.directory) if program else (tuple(sys.argv), os.getcwd())


def describe() -> dict[str, str]:
    extensions = np.show_config(mode="dicts")["SIMD Extensions"]
    levels = extensions.get("found") or extensions.get("baseline") or ["no vector extensions"]
    facts = {
        "python": platform.python_version(),
        "numpy": np.__version__,
        "threads": os.environ.get("OMP_NUM_THREADS", "unset"),
        "cpu": f"{platform.machine()} {levels[-1]}",
    }
    if (torch := imported_torch()) is not None:
        facts["torch"] = str(torch.__version__)
        facts["torch threads"] = str(torch.get_num_threads())
        facts["torch cpu"] = torch.backends.cpu.get_cpu_capability()
    return facts | cuda.describe()
