"""One run of a step: each slot's forward and backward pass, and the sums that they go into.

A run may be abandoned or repeated, so it changes nothing in the state. It returns an `Outcome`,
which is applied once the step has committed.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import compress
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from samestep import Part, Step
from samestep.core.errors import UsageError
from samestep.torch.buckets import Bucket, Means, Sender, plan_buckets
from samestep.torch.buffers import Buffers, Values
from samestep.torch.extras import SlotExtras, StepExtras, as_sparse, exchange_extras
from samestep.torch.inventory import Inventory, Names
from samestep.torch.leftovers import Leftovers
from samestep.torch.unshared import UnsharedLeaves

LossFunction = Callable[[Part], Tensor | tuple[Tensor, float | Tensor]]

_TALLY = "torch.tally"  # A slot's weight, and its loss times that weight.
_GRADIENT = "torch.grad."
_USED = "torch.used"  # For each parameter of the model, 1 if the slot gave it a gradient.
_HAS_EXTRAS = 1 << 32  # Added to the first of those. It is more than any number of slots.
_BUFFERS = "torch.buffers"
_LOSS = "loss"  # The mean itself, so that the ledger keeps it for `status` and `show`.


@dataclass(frozen=True, kw_only=True)
class Outcome:
    """What a step will do to the model, if it commits."""

    loss: Tensor
    inventory: Inventory
    means: Means
    used: set[Tensor]
    touched: dict[Tensor, Tensor]
    buffers: Buffers
    new_buffers: Values
    unshared: UnsharedLeaves

    def apply(self) -> Names:
        """Sets the gradients and the buffers. Returns the parameters that got a gradient."""
        self.buffers.load(self.new_buffers)
        for parameter, mean in self.means.take().items():
            if parameter in self.used:
                gradient, touched = mean.to(parameter.dtype), self.touched.get(parameter)
                parameter.grad = gradient if touched is None else as_sparse(gradient, touched)
        self.unshared.set_placeholders()
        # A scaler cannot step before it has scaled, and this rank may have computed no loss.
        for scaler in self.inventory.scalers:
            scaler.scale(torch.zeros(()))
        return {each: name for each, name in self.inventory.trainable.items() if each in self.used}


class Body:
    """The function that `job.steps` calls for each run of a step."""

    def __init__(self, model: nn.Module, loss: LossFunction, state: dict[Any, Any]) -> None:
        self._model, self._loss, self._state = model, loss, state
        self._leftovers = Leftovers()
        self._unshared = UnsharedLeaves()

    def __call__(self, step: Step) -> Outcome:
        inventory = Inventory(self._model, self._state)
        buckets, buffers = plan_buckets(inventory.inside, _GRADIENT), Buffers(inventory)
        self._clear_gradients(inventory)
        slots = {
            part.slot: self._run_slot(step, part, inventory, buckets, buffers)
            for part in step.parts
        }

        total_weight, total_loss = step.result(_TALLY).tolist()
        mean_loss = total_loss / total_weight if total_weight else float("nan")
        for part in step.parts:
            part.broadcast(_LOSS, mean_loss, root=0)
        means = Means(total_weight or 1.0)
        means.receive(step, buckets)
        has_extras, counts = np.divmod(step.result(_USED), _HAS_EXTRAS)
        extras = exchange_extras(step, inventory, slots, means) if has_extras[0] else StepExtras()
        if extras.buffer_file is not None:
            new_buffers = buffers.from_file(extras.buffer_file)
        elif buffers.has_vector:
            new_buffers = buffers.from_vector(step.result(_BUFFERS))
        else:
            new_buffers = buffers.copy()
        return Outcome(
            loss=torch.tensor(mean_loss, dtype=torch.float64),
            inventory=inventory,
            means=means,
            used=extras.used.union(compress(_parameters(buckets), counts)),
            touched=extras.touched,
            buffers=buffers,
            new_buffers=new_buffers,
            unshared=self._unshared,
        )

    def _run_slot(
        self, step: Step, part: Part, inventory: Inventory, buckets: list[Bucket], buffers: Buffers
    ) -> SlotExtras:
        """Contributes all of the first round, and returns what is left for later ones."""
        is_trial_due = self._leftovers.is_trial_due()
        with self._leftovers.watching(inventory.modules), buffers.restored_afterwards():
            mean, weight = _weighted_loss(self._loss, part)
            # Sent first, so that early buckets can be divided while the last is being summed.
            weighted = 0.0 if mean is None else weight * mean.item()
            part.contribute(_TALLY, np.array([weight, weighted]))
            buffer_file = _send_buffers(part, buffers)
            if mean is not None:
                self._unshared.find(mean, inventory.trainable)
            sender = Sender(part, buckets, weight)
            sender.run_backward(mean)
        gradients = {each: each.grad for each in inventory.outside if each.grad is not None}
        sparse = sender.sparse_indices
        sparse |= {each: grad._indices() for each, grad in gradients.items() if grad.is_sparse}
        wanted = inventory.wanted_sparse() if sparse else set()
        extras = SlotExtras(
            weight=weight,
            used=sender.used.union(gradients),
            gradients=gradients,
            sparse_indices={each: sparse[each] for each in wanted.intersection(sparse)},
            buffer_file=buffer_file,
        )
        flags = [each in sender.used for each in _parameters(buckets)] or [False]
        part.contribute(_USED, np.array([flags[0] + _HAS_EXTRAS * bool(extras), *flags[1:]]))
        self._clear_gradients(inventory)

        if is_trial_due and mean is not None:
            with buffers.restored_afterwards():
                again = partial(self._compute_again, step, part)
                self._leftovers.refuse_influence(inventory.modules, mean.item(), again)
            self._clear_gradients(inventory)
        return extras

    def _compute_again(self, step: Step, part: Part) -> float:
        step.parts.seed_for(part.slot)
        mean, _ = _weighted_loss(self._loss, part)
        return float("nan") if mean is None else mean.item()

    def _clear_gradients(self, inventory: Inventory) -> None:
        inventory.clear_gradients()
        self._unshared.clear_gradients()


def _parameters(buckets: list[Bucket]) -> list[Tensor]:
    return [parameter for bucket in buckets for parameter in bucket.offsets]


def _send_buffers(part: Part, buffers: Buffers) -> NDArray[np.uint8] | None:
    """Broadcasts slot 0's buffers. If they do not fit the vector, returns them as a file."""
    vector = file = None
    if part.slot == 0:
        values = buffers.copy()
        if buffers.fit_vector(values):
            vector = buffers.to_vector(values)
        else:
            vector, file = np.zeros(1, np.int64), buffers.to_file(values)
    if buffers.has_vector:
        part.broadcast(_BUFFERS, vector, root=0)
    return file


def _weighted_loss(loss: LossFunction, part: Part) -> tuple[Tensor | None, float]:
    if not len(part.ids):
        return None, 0.0
    returned = loss(part)
    is_pair = isinstance(returned, tuple) and len(returned) == 2
    mean, count = returned if is_pair else (returned, len(part.ids))
    if not isinstance(mean, Tensor) or mean.numel() != 1:
        got = f"shape {list(mean.shape)}" if isinstance(mean, Tensor) else type(mean).__name__
        raise UsageError(
            f"the loss function must return a one-element tensor, or (tensor, count); got {got}"
        )
    weight = float(count)
    if not 0 <= weight < float("inf"):
        raise UsageError(f"the loss function returned a count of {weight}; it must be 0 or more")
    return (mean if weight else None), weight  # A mean over nothing is NaN, and must not spread.
