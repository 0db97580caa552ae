"""Stops a program that uses the optimizer's state, which lies with the holders.

With an empty `optimizer.state`, an export would lack the moments, and a reset would do nothing.
"""

import sys
from collections import defaultdict
from collections.abc import Callable, Container
from traceback import walk_stack
from typing import Any

from torch import Tensor
from torch.optim import Optimizer

from samestep.core.errors import UsageError
from samestep.state.tensors import parameters_of

_OF_ONE = "__getitem__", "__setitem__", "__delitem__", "__contains__", "get", "pop", "setdefault"
_OF_ALL = "__iter__", "__len__", "keys", "values", "items", "clear", "copy", "popitem", "update"


class AbsentState(defaultdict[Tensor, Any]):
    """An `optimizer.state` that has entries only for the parameters outside `sharded`."""

    sharded: Container[Tensor] = ()


class _AbsentEntry(AbsentState):
    """A parameter's entry, of which every use is refused."""


class Guard:
    """Takes the place of `optimizer.state`.

    The program may still hold the first dict, whose class cannot be changed. So that one gets
    entries which refuse to be read, and whose loss shows a reset.
    """

    def __init__(self, optimizer: Optimizer, sharded: Container[Tensor]) -> None:
        self._optimizer, self._first = optimizer, optimizer.state
        self._state = optimizer.state = AbsentState(dict, optimizer.state)
        self._state.sharded = sharded
        self._entry = _AbsentEntry()
        self._first.clear()
        self._first.update(dict.fromkeys(parameters_of(optimizer), self._entry))
        self._count = len(self._first)

    def let_go(self) -> None:
        """Drops the entries that the optimizer had at the start, once the holders have them."""
        for each in [x for x in dict.keys(self._state) if x in self._state.sharded]:
            dict.pop(self._state, each)

    def check(self) -> None:
        is_whole = [each is self._entry for each in self._first.values()] == [True] * self._count
        if self._optimizer.state is not self._state or not is_whole:
            raise _refusal()


def _refusal() -> UsageError:
    return UsageError(
        "the program uses optimizer.state, itself or by state_dict or load_state_dict, but with "
        "shard=True no worker has that. The job's checkpoints save it"
    )


def _guarded(name: str) -> Callable[..., Any]:
    def method(self: AbsentState, *arguments: Any, **keywords: Any) -> Any:
        is_absent = arguments[0] in self.sharded if name in _OF_ONE else self.sharded
        if (is_absent or type(self) is _AbsentEntry) and not _is_being_saved():
            raise _refusal()
        return getattr(defaultdict, name)(self, *arguments, **keywords)

    return method


def _is_being_saved() -> bool:
    modules = (str(frame.f_globals.get("__name__")) for frame, _ in walk_stack(sys._getframe()))
    return any(module.startswith("samestep.state.") for module in modules)


for _name in *_OF_ONE, *_OF_ALL:
    setattr(AbsentState, _name, _guarded(_name))
