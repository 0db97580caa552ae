"""Stops a job that trains nothing because its loss has no graph, where plain PyTorch would raise.

A slot may return such a loss on purpose: a constant for a masked batch, one that overflowed, or any
in a phase under `no_grad`. So it counts only in a step in which no slot gives a gradient.
"""

from enum import IntEnum

import torch
from torch import Tensor

from samestep.core.errors import UsageError


class Graphless(IntEnum):
    """Why a loss that is finite and not zero has no graph."""

    NONE = 0
    UNRECORDED = 1  # The loss function made none, as under `no_grad`.
    CUT = 2  # It made one, and returned a loss without it.


def nodes_made() -> int:
    """How many nodes autograd has made on this thread."""
    return int(torch.autograd._get_sequence_nr())  # type: ignore[attr-defined]


def graphless(loss: Tensor | None, *, recorded: bool) -> Graphless:
    if loss is None or loss.requires_grad or not (loss.isfinite() and loss):
        return Graphless.NONE
    return Graphless.CUT if recorded else Graphless.UNRECORDED


class GraphCheck:
    def __init__(self, steps: range) -> None:
        # The job's last step, while this worker knows that no step has had a gradient.
        self._last_chance = None if steps.start else steps.stop - 1

    def after_step(self, number: int, worst: Graphless, *, has_gradients: bool) -> None:
        """`worst` is of this rank's slots, and `has_gradients` of all."""
        if has_gradients:
            self._last_chance = None
        elif worst is Graphless.CUT or (worst and number == self._last_chance):
            steps = "this step" if worst is Graphless.CUT else "any step"
            raise UsageError(
                f"the loss has no graph, so no parameter got a gradient in {steps}. Return it "
                "without detach(), item() or no_grad. To train nothing on purpose, return "
                "loss.requires_grad_()"
            )
