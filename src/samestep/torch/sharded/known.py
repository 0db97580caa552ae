"""The update of a piece by one of torch's own optimizers. See `shared.rules`.

A piece's state has the optimizer's keys, and `STARTED`.
"""

from typing import Any

import numpy as np
import torch
from torch import Tensor, optim

from samestep.core.errors import UsageError
from samestep.state.tensors import as_dtype, tensor_view
from samestep.state.torch.packed import MASTER, STARTED
from samestep.torch.inventory import Names
from samestep.torch.sharded.first_state import FirstState, fitted
from samestep.torch.sharded.parameters import working_dtype
from samestep.torch.sharded.update import Arrays, PieceUpdate
from samestep.torch.shared.rules import ELEMENTWISE, STEP, Group, State, torchs_step
from samestep.worker.sharded.holder import Piece

# These treat each tensor by itself, but not each element. An older torch lacks some.
WHOLE = [getattr(optim, x) for x in ("Adafactor", "ASGD", "Muon", "NAdam") if hasattr(optim, x)]
# Methods that no `step` of torch's calls.
_APART = {"state_dict", "load_state_dict", "zero_grad", "add_param_group"}
_APART |= {"__init__", "__repr__", "__getstate__", "__setstate__"}


def known_class(kind: Any) -> Any:
    """The class of torch's whose `step` it runs unchanged, or None."""
    base = next((each for each in kind.__mro__ if each in (*ELEMENTWISE, *WHOLE)), None)
    if base is None or not torchs_step(base) or torchs_step(kind) is not torchs_step(base):
        return None
    added = {name for each in kind.__mro__ if each not in base.__mro__ for name in vars(each)}
    replaced = (name for name in added - _APART - {"step"} if callable(getattr(base, name, None)))
    return None if any(replaced) else base


class KnownUpdate(PieceUpdate):
    def __init__(self, optimizer: optim.Optimizer, names: Names) -> None:
        super().__init__(optimizer, names)
        plain = object.__new__(known_class(type(optimizer)))
        vars(plain).update(vars(optimizer))
        self.is_whole = type(plain) in WHOLE
        self._groups = [Group(plain, group) for group in optimizer.param_groups]
        for name, (parameter, at) in self.named.items():
            if not self.is_whole and not self._groups[at].rule.is_exact(working_dtype(parameter)):
                raise UsageError(
                    f"shard=True cannot train {name!r}: with its settings, this torch's "
                    f"{self._title} fails on pieces, or gives other bits than for the whole"
                )

    def step_the_rest(self) -> None:
        self._optimizer.step()

    def _first(self, piece: Piece, given: FirstState) -> tuple[Arrays, Tensor | None]:
        parameter, _ = self.named[piece.name]
        shape = parameter.shape if self.is_whole else (2,)
        tried = torch.zeros(shape, dtype=working_dtype(parameter), device="cpu")
        made = self._step(piece.name, tried, torch.zeros_like(tried), {})
        cut = [] if self.is_whole else [key for key in made if key != STEP]
        state: Arrays = {STARTED: np.zeros((), bool)}
        for key, value in made.items():
            like = piece.weights if key in cut else value
            state[key] = np.zeros(like.shape, as_dtype(value.dtype))
        entry = given.saved(piece.name, {}) or given.own(piece.name)
        master = entry.pop(MASTER, None)
        if entry := {key: value for key, value in entry.items() if value is not None}:
            whole = dict.fromkeys(cut, torch.empty(parameter.shape, device="meta"))
            for key, value in fitted(piece.name, entry, made | whole).items():
                tensor_view(state[key]).copy_(self._cut(value, piece) if key in cut else value)
            state[STARTED].fill(True)
        return state, master

    def _change(self, name: str, weights: Tensor, gradient: Tensor, kept: Arrays) -> Tensor:
        tensors = {key: tensor_view(array) for key, array in kept.items()}
        started = tensors.pop(STARTED)
        state = dict(tensors) if started else {}
        if self.is_whole:
            state = {key: _copy(value, weights) for key, value in state.items()}
        if self._step(name, weights, gradient, state):
            if state.keys() != tensors.keys():
                raise UsageError(
                    f"{self._title} now keeps {sorted(state)} for {name!r}, but began with "
                    f"{sorted(tensors)}. With shard=True, turn such a setting on before the first "
                    "step"
                )
            started.fill_(True)
        for key, value in state.items():
            tensors[key].copy_(value)
        return weights

    def _step(self, name: str, weights: Tensor, gradient: Tensor, state: State) -> State:
        weights.grad, group = gradient, self._groups[self.named[name][1]]
        group.rule.apply(self._optimizer.defaults, [(group.options, {weights: state})])
        return state


def _copy(value: Tensor, weights: Tensor) -> Tensor:
    """torch gives a parameter's state that parameter's strides."""
    like = weights if value.shape == weights.shape else value
    return torch.empty_like(like, dtype=value.dtype).copy_(value)
