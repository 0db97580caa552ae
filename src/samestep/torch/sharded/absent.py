"""Stops a program that uses the optimizer's state, which lies with the holders.

With an empty `optimizer.state`, an export would lack the moments, and a reset would do nothing.
"""

import sys
from collections import defaultdict
from collections.abc import Callable, Container
from traceback import walk_stack
from typing import Any

from torch import Tensor

from samestep.core.errors import UsageError

_OF_ONE = "__getitem__", "__setitem__", "__delitem__", "__contains__", "get", "pop", "setdefault"
_OF_ALL = "__iter__", "__len__", "keys", "values", "items", "clear", "copy", "popitem", "update"


class AbsentState(defaultdict[Tensor, Any]):
    """An `optimizer.state` that has entries only for the parameters outside `sharded`."""

    sharded: Container[Tensor] = ()


def refusal() -> UsageError:
    return UsageError(
        "the program uses optimizer.state, itself or by state_dict or load_state_dict, but with "
        "shard=True no worker has that. The job's checkpoints save it"
    )


def _guarded(name: str) -> Callable[..., Any]:
    def method(self: AbsentState, *arguments: Any, **keywords: Any) -> Any:
        is_absent = arguments[0] in self.sharded if name in _OF_ONE else self.sharded
        if is_absent and not _is_being_saved():
            raise refusal()
        return getattr(defaultdict, name)(self, *arguments, **keywords)

    return method


def _is_being_saved() -> bool:
    modules = (str(frame.f_globals.get("__name__")) for frame, _ in walk_stack(sys._getframe()))
    return any(module.startswith("samestep.state.") for module in modules)


for _name in *_OF_ONE, *_OF_ALL:
    setattr(AbsentState, _name, _guarded(_name))
