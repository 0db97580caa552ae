"""An optimizer's update of one piece, by the optimizer's own arithmetic.

For bfloat16 the optimizer sees only float32, and the piece's `MASTER` has the weights.
"""

from abc import ABC, abstractmethod
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, optim

from samestep.core.errors import UsageError
from samestep.state.tensors import tensor_view
from samestep.state.torch.packed import MASTER
from samestep.torch.inventory import Names
from samestep.torch.sharded.first_state import FirstState, fitted
from samestep.torch.sharded.parameters import from_memory_order, in_memory_order, working_dtype
from samestep.worker.sharded.holder import Piece

Arrays = dict[str, NDArray[Any]]


class PieceUpdate(ABC):
    """It is made in each step, and follows the optimizer's groups and settings of that step."""

    is_whole: bool  # Whether it needs each tensor in one piece.

    def __init__(self, optimizer: optim.Optimizer, names: Names) -> None:
        self._optimizer, self._title = optimizer, type(optimizer).__name__
        # By name, each parameter and the index of its group.
        self.named = {
            names[each]: (each, index)
            for index, group in enumerate(optimizer.param_groups)
            for each in group["params"]
            if each in names
        }

    def first(self, piece: Piece, given: FirstState) -> Arrays:
        parameter, _ = self.named[piece.name]
        state, master = self._first(piece, given)
        if working_dtype(parameter) != parameter.dtype:
            if MASTER in state:
                raise UsageError(f"{self._title} keeps master weights, as shard=True does itself")
            if master is None:
                master = self._shaped(piece.weights, parameter)
            else:
                like = {MASTER: torch.empty(parameter.shape, device="meta")}
                master = self._cut(fitted(piece.name, {MASTER: master}, like)[MASTER], piece)
            state[MASTER] = master.float().contiguous().numpy()
        return state

    def apply(self, piece: Piece, *, weight: float, factor: float) -> None:
        """The gradient is the piece's sum, divided by `weight` and then multiplied by `factor`."""
        parameter, _ = self.named[piece.name]
        kept = dict(piece.state)
        master = visible = self._shaped(piece.weights, parameter)
        if working_dtype(parameter) != parameter.dtype:
            _follow_writes(master := tensor_view(kept.pop(MASTER)), visible)
        gradient = self._shaped(piece.sum, parameter).to(master.dtype)
        with np.errstate(all="ignore"):
            np.divide(values := gradient.numpy(), weight, out=values)
        if factor != 1:
            gradient.mul_(factor)
        weights = master
        if self.is_whole:  # BLAS gives other bits at another alignment.
            weights, gradient = torch.empty_like(gradient).copy_(master), gradient.clone()
        visible.copy_(master.copy_(self._change(piece.name, weights, gradient, kept)))

    @abstractmethod
    def step_the_rest(self) -> None:
        """The optimizer's `step` in the pass, for its settings and its unsharded parameters."""

    @abstractmethod
    def _first(self, piece: Piece, given: FirstState) -> tuple[Arrays, Tensor | None]:
        """The piece's first state, and the tensor's master weights if those were given."""

    @abstractmethod
    def _change(self, name: str, weights: Tensor, gradient: Tensor, kept: Arrays) -> Tensor:
        """Updates the arrays of `kept`, and returns the new weights."""

    def _shaped(self, array: NDArray[Any], parameter: Tensor) -> Tensor:
        values: Tensor = tensor_view(array)
        return from_memory_order(values, parameter) if self.is_whole else values

    def _cut(self, values: Tensor, piece: Piece) -> Tensor:
        """The piece's part of a tensor that has its parameter's shape."""
        if self.is_whole:
            return values
        flat = in_memory_order(values, self.named[piece.name][0])
        return flat[piece.start : piece.start + piece.weights.size]


def _follow_writes(master: Tensor, visible: Tensor) -> None:
    """Where the loop has written to the model, as by clamping it, the master takes that value."""
    rounded = master.to(visible.dtype).view(torch.int16).numpy()
    if (written := rounded != visible.view(torch.int16).numpy()).any():
        torch.where(torch.from_numpy(written), visible, master, out=master)
