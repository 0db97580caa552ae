"""What only some steps have to exchange, in further rounds after the model's gradients.

A slot finds out only as it runs that it used a parameter outside the model, thawed one, made a
sparse gradient, or resized a buffer. But all slots must contribute the same keys. So a slot that
has such extras says so in the first round, and then every slot takes part in these rounds.
"""

from dataclasses import dataclass, field
from typing import Self

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from samestep.torch.buckets import Sender, plan_buckets
from samestep.torch.inventory import Inventory, Names
from samestep.torch.means import Means
from samestep.worker.step import Step

# A gradient's kind is one of these, or the number of its sparse dimensions. The largest wins.
_UNUSED, _DENSE = 0, 255
_HAS_THAWED = 2  # In place of whether a slot has buffers. It makes all slots list the frozen too.


@dataclass(frozen=True, kw_only=True)
class SlotExtras:
    weight: float
    used: set[Tensor]
    """The parameters to which the slot gave a gradient."""
    gradients: dict[Tensor, Tensor]
    """The gradients that the first round has not sent."""
    sparse_indices: dict[Tensor, Tensor]
    """The indices of each gradient that must stay sparse."""
    buffer_file: NDArray[np.uint8] | None
    """Slot 0's buffers, if they do not fit the vector of the first round."""

    @classmethod
    def after_backward(
        cls, inventory: Inventory, sender: Sender, buffer_file: NDArray[np.uint8] | None
    ) -> Self:
        gradients = {each: each.grad for each in inventory.names if each.grad is not None}
        sparse = {each: grad._indices() for each, grad in gradients.items() if grad.is_sparse}
        sparse |= sender.sparse_indices
        wanted = inventory.wanted_sparse() if sparse else set()
        return cls(
            weight=sender.weight,
            used=sender.used.union(gradients),
            gradients=gradients,
            sparse_indices={each: sparse[each] for each in wanted.intersection(sparse)},
            buffer_file=buffer_file,
        )

    def __bool__(self) -> bool:
        return bool(self.gradients or self.sparse_indices or self.buffer_file is not None)

    def kind(self, parameter: Tensor) -> int:
        if parameter in self.sparse_indices:
            return len(self.sparse_indices[parameter])
        return _DENSE if parameter in self.used else _UNUSED


@dataclass(frozen=True)
class StepExtras:
    used: set[Tensor] = field(default_factory=set)
    touched: dict[Tensor, Tensor] = field(default_factory=dict)
    """For each sparse gradient, a mask of the indices that any slot's gradient had."""
    buffer_file: NDArray[np.uint8] | None = None


def exchange_extras(
    step: Step, prefix: str, inventory: Inventory, slots: dict[int, SlotExtras], means: Means
) -> StepExtras:
    """Adds the gradients that the first round has not sent to `means`, and returns the rest.

    Every key begins with `prefix`.
    """

    def largest_kinds(key: str, names: Names) -> tuple[int, dict[Tensor, int]]:
        for part in step.parts:
            own = slots[part.slot]
            has_thawed = any(each not in names for each in own.gradients)
            first = _HAS_THAWED if has_thawed else own.buffer_file is not None
            part.contribute(key, np.array([first, *map(own.kind, names)], np.uint8), op="max")
        first, *listed = step.result(key).tolist()
        return first, {each: kind for each, kind in zip(names, listed, strict=True) if kind}

    has_buffers, kinds = largest_kinds(prefix + "kinds", inventory.trainable)
    if has_buffers == _HAS_THAWED:
        has_buffers, kinds = largest_kinds(prefix + "all kinds", inventory.names)
    unsent = {each: inventory.names[each] for each in kinds if each not in inventory.inside}
    buckets = plan_buckets(unsent, prefix + "grad.")
    sparse = {p: f"{prefix}touched.{index}" for index, p in enumerate(kinds) if kinds[p] != _DENSE}

    for part in step.parts:
        own = slots[part.slot]
        Sender(part, buckets, own.weight).send(own.gradients)
        # SparseAdam updates a row that was looked up even if its gradient is zero.
        for parameter, key in sparse.items():
            mask = parameter.new_zeros(parameter.shape[: kinds[parameter]], dtype=torch.bool)
            if parameter in own.sparse_indices:
                mask[tuple(own.sparse_indices[parameter])] = True
            part.contribute(key, mask, op="max")
        if has_buffers:
            part.broadcast(prefix + "buffers", own.buffer_file, root=0)
    means.receive(step, buckets)
    return StepExtras(
        used=set(kinds),
        touched={parameter: step.result(key) for parameter, key in sparse.items()},
        buffer_file=step.result(prefix + "buffers") if has_buffers else None,
    )


def as_sparse(gradient: Tensor, touched: Tensor) -> Tensor:
    indices, values = touched.nonzero().T.contiguous(), gradient[touched]
    return torch.sparse_coo_tensor(
        indices, values, gradient.shape, is_coalesced=True, check_invariants=False
    )
