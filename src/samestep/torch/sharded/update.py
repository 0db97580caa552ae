"""A torch optimizer's update of one piece, by torch's own arithmetic. See `shared.rules`.

A piece's state has the optimizer's keys, and `STARTED`, since torch makes its state only in a first
update. For bfloat16 it is all float32, and `MASTER` has the weights.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, optim

from samestep.core.errors import UsageError
from samestep.state.tensors import as_dtype, tensor_view
from samestep.torch.inventory import Names
from samestep.torch.shared.rules import ELEMENTWISE, STEP, Group, State, runs_torchs_step
from samestep.worker.sharded.holder import OnAnyThread, Piece

MASTER, STARTED = "master", "started"
# These treat each tensor by itself, but not each element. An older torch lacks some.
WHOLE = [getattr(optim, x) for x in ("Adafactor", "ASGD", "Muon", "NAdam") if hasattr(optim, x)]


class PieceUpdate:
    """It has the optimizer's groups and settings as they are when it is made."""

    def __init__(self, optimizer: optim.Optimizer, names: Names) -> None:
        self._optimizer, self._title = optimizer, type(optimizer).__name__
        self.is_whole = type(optimizer) in WHOLE
        if not self.is_whole and type(optimizer) not in ELEMENTWISE:
            known = ", ".join(sorted(kind.__name__ for kind in (*ELEMENTWISE, *WHOLE)))
            raise UsageError(
                f"shard=True cannot divide the work of a {self._title}. It takes torch's own "
                f"{known}. Write any other update with `samestep.Sharded`"
            )
        if not runs_torchs_step(optimizer):
            raise UsageError(
                "shard=True cannot run an optimizer that has step hooks or a replaced `step`, or "
                "that is differentiable or capturable"
            )
        groups = (Group(optimizer, group) for group in optimizer.param_groups)
        self._named = {names[x]: (x, own) for own in groups for x in own.parameters if x in names}
        for name, (parameter, group) in self._named.items():
            if self.is_whole and not parameter.is_contiguous():
                raise UsageError(f"with shard=True, {self._title} needs {name!r} to be contiguous")
            if not self.is_whole and not group.rule.is_exact(_working_dtype(parameter)):
                raise UsageError(
                    f"shard=True cannot train {name!r}: with its settings, this torch's "
                    f"{self._title} fails on pieces, or gives other bits than for the whole"
                )

    def first(self, piece: Piece) -> dict[str, NDArray[Any]]:
        parameter, group = self._named[piece.name]
        shape = parameter.shape if self.is_whole else (2,)
        tried = torch.zeros(shape, dtype=_working_dtype(parameter), device="cpu")
        state: dict[str, NDArray[Any]] = {STARTED: np.zeros((), bool)}
        for key, value in self._step(group, tried, torch.zeros_like(tried), {}).items():
            like = value if self.is_whole or key == STEP else piece.weights
            state[key] = np.zeros(like.shape, as_dtype(value.dtype))
        if tried.dtype != parameter.dtype:
            state[MASTER] = piece.weights.astype(np.float32)
        return state

    def for_step(self, weight: float, factor: float) -> Callable[[Piece], None]:
        """Matrix products follow their thread's autocast. torch's own threads need the cores."""
        function = partial(self.apply, weight=weight, factor=factor)
        return function if self.is_whole or torch.get_num_threads() > 1 else OnAnyThread(function)

    def apply(self, piece: Piece, *, weight: float, factor: float) -> None:
        """The gradient is the piece's sum, divided by `weight` and then multiplied by `factor`."""
        parameter, group = self._named[piece.name]
        kept = {key: tensor_view(array) for key, array in piece.state.items()}
        visible, started = tensor_view(piece.weights), kept.pop(STARTED)
        master = kept.pop(MASTER, visible)
        if master is not visible:
            _follow_writes(master, visible)
        gradient = tensor_view(piece.sum).to(master.dtype)
        with np.errstate(all="ignore"):
            np.divide(values := gradient.numpy(), weight, out=values)
        if factor != 1:
            gradient.mul_(factor)
        weights, state = master, dict(kept) if started else {}
        if self.is_whole:  # BLAS gives other bits at another alignment.
            weights, gradient = (x.view(parameter.shape).clone() for x in (master, gradient))
            state = {key: value.clone() for key, value in state.items()}
        if self._step(group, weights, gradient, state):
            if state.keys() != kept.keys():
                raise UsageError(
                    f"{self._title} now keeps {sorted(state)} for {piece.name!r}, but began with "
                    f"{sorted(kept)}. With shard=True, turn such a setting on before the first step"
                )
            started.fill_(True)
        for key, value in state.items():
            kept[key].copy_(value)
        visible.copy_(master.copy_(weights.view(master.shape)))

    def _step(self, group: Group, weights: Tensor, gradient: Tensor, state: State) -> State:
        weights.grad = gradient
        group.rule.apply(self._optimizer.defaults, [(group.options, {weights: state})])
        return state


def _working_dtype(parameter: Tensor) -> torch.dtype:
    return torch.promote_types(parameter.dtype, torch.float32)


def _follow_writes(master: Tensor, visible: Tensor) -> None:
    """Where the loop has written to the model, as by clamping it, the master takes that value."""
    rounded = master.to(visible.dtype).view(torch.int16).numpy()
    if (written := rounded != visible.view(torch.int16).numpy()).any():
        torch.where(torch.from_numpy(written), visible, master, out=master)
