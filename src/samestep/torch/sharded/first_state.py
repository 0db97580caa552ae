"""The state that the optimizers have when the job begins, from which the holders build the pieces.

An optimizer's own entries are part of the job's first state, and so are the same on every worker.
They are let go in the first pass. Those of `load_optimizer` stay in their files.
"""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.utils._pytree import tree_map_only

from samestep.core.errors import UsageError
from samestep.state.torch.packed import Packed
from samestep.torch.inventory import Names
from samestep.torch.shared.rules import State

# Reads a parameter's entry. It may fill the tensors of the one that it is given.
Reader = Callable[[State], State]


class FirstState:
    """Make it of the job's first state, on every worker."""

    def __init__(
        self, optimizers: Sequence[Optimizer], names: Names, readers: Mapping[Tensor, Reader]
    ) -> None:
        entries = ((x, y) for each in optimizers for x, y in each.state.items() if x in names and y)
        self._own = {names[parameter]: Packed.of(entry) for parameter, entry in entries}
        self._readers = {names[parameter]: read for parameter, read in readers.items()}
        self._narrow = {name for each, name in names.items() if each.dtype is torch.bfloat16}
        self._last: tuple[object, State] = None, {}  # A tensor's pieces are built in turn.

    def __contains__(self, name: str) -> bool:
        return name in self._own or name in self._readers

    def own(self, name: str) -> State:
        """What the optimizer had. After `let_go` only its form is right."""
        return self._entry(name, "own", self._own[name].entry) if name in self._own else {}

    def saved(self, name: str, like: State) -> State:
        """What `load_optimizer` has found."""
        read = self._readers.get(name)
        return self._entry(name, "saved", partial(read, like)) if read else {}

    def forget_last(self) -> None:
        """Call before changing the tensors of an entry."""
        self._last = None, {}

    def let_go(self) -> None:
        self._own = {name: each.blank() for name, each in self._own.items()}
        self._readers = {}
        self.forget_last()

    def _entry(self, name: str, source: str, read: Callable[[], State]) -> State:
        if self._last[0] != (name, source):
            self.forget_last()
            entry = tree_map_only(Tensor, _widened, read()) if name in self._narrow else read()
            self._last = (name, source), entry
        return dict(self._last[1])


def _widened(tensor: Tensor) -> Tensor:
    return tensor.float() if tensor.dtype is torch.bfloat16 else tensor


def fitted(name: str, entry: State, like: State) -> State:
    """The entry, with a tensor of the same shape wherever `like` has one, or else a refusal."""
    if entry.keys() != like.keys():
        raise misfit(name, f"has {sorted(entry)}, but the optimizer keeps {sorted(like)}")
    found: dict[str, Any] = {}
    for key, wanted in like.items():
        found[key] = value = entry[key]
        if isinstance(wanted, Tensor):
            if isinstance(value, int | float):  # An older torch's `step`.
                found[key] = value = torch.tensor(value, dtype=torch.float64, device="cpu")
            if not isinstance(value, Tensor) or value.shape != wanted.shape:
                has = list(value.shape) if isinstance(value, Tensor) else type(value).__name__
                raise misfit(name, f"has {key!r} as {has}, and not {list(wanted.shape)}")
    return found


def misfit(name: str, why: str) -> UsageError:
    return UsageError(
        f"the optimizer's state for {name!r} does not fit: it {why}. Load the state of this model "
        "and of this kind of optimizer, with the same settings and order of parameters"
    )
