"""Stops a job that trains nothing because its loss has no graph, where plain PyTorch would raise.

A slot may return such a loss on purpose: a constant for a masked batch, one that overflowed, or any
in a phase under `no_grad`. So it counts only in a step in which no slot gives a gradient.
"""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from enum import IntEnum
from threading import get_ident
from typing import Any

import torch
from torch import Tensor
from torch.autograd.graph import saved_tensors_hooks

from samestep.core.errors import UsageError


class Graphless(IntEnum):
    """Why a loss that is finite and not zero has no graph."""

    NONE = 0
    UNRECORDED = 1  # The loss function made none, as under `no_grad`.
    SUSPECT = 2  # It made a node, but a custom `Function` does that even under `no_grad`.
    CUT = 3  # It saved tensors for a backward pass, and returned a loss without them.


class GraphCheck:
    def __init__(self, steps: range) -> None:
        # The job's last step, while this worker knows that no step has had a gradient.
        self._last_chance = None if steps.start else steps.stop - 1
        self._suspect_steps = 0  # Since the last gradient.
        self._made = Graphless.UNRECORDED

    @contextmanager
    def around_loss(self) -> Iterator[None]:
        """Hooks cost time, so only the step after a first suspect one has them."""

        def save(tensor: Tensor) -> Tensor:
            self._made = Graphless.CUT
            return tensor.detach()

        self._made, nodes = Graphless.UNRECORDED, _nodes_made()
        with _hooked(save) if self._suspect_steps == 1 else nullcontext():
            yield
        if _nodes_made() > nodes:
            self._made = max(self._made, Graphless.SUSPECT)

    def judge(self, loss: Tensor | None) -> Graphless:
        """Call after `around_loss`."""
        is_excused = loss is None or loss.requires_grad or not (loss.isfinite() and loss)
        return Graphless.NONE if is_excused else self._made

    def after_step(self, number: int, worst: Graphless, *, has_gradients: bool) -> None:
        """`worst` is of this rank's slots, and `has_gradients` of all."""
        if has_gradients:
            self._last_chance, self._suspect_steps = None, 0
        elif worst is Graphless.CUT or (worst and number == self._last_chance):
            steps = "this step" if worst is Graphless.CUT else "any step"
            raise UsageError(
                f"the loss has no graph, so no parameter got a gradient in {steps}. Return it "
                "without detach(), item() or no_grad. To train nothing on purpose, return "
                "loss.requires_grad_()"
            )
        elif worst is Graphless.SUSPECT:
            self._suspect_steps += 1


def nodes_of(loss: Tensor | None) -> list[Any]:
    nodes: list[Any] = [] if loss is None or loss.grad_fn is None else [loss.grad_fn]
    seen = set(nodes)
    for node in nodes:
        for earlier, _ in node.next_functions:
            if earlier is not None and earlier not in seen:
                seen.add(earlier)
                nodes.append(earlier)
    return nodes


def has_reentrant_checkpoint(nodes: list[Any]) -> bool:
    """torch's own, or a library's copy of it."""
    return any(kind.__name__ == "CheckpointFunctionBackward" for kind in set(map(type, nodes)))


@contextmanager
def _hooked(save: Callable[[Tensor], Tensor]) -> Iterator[None]:
    """`torch.func` raises if it finds such hooks, so they go when it is about to look."""
    autograd: Any = torch._C._autograd
    forbid, thread = autograd._saved_tensors_hooks_disable, get_ident()

    def give_way(*arguments: Any, **keywords: Any) -> None:
        if get_ident() == thread:
            hooks.close()
        forbid(*arguments, **keywords)

    with ExitStack() as hooks:
        hooks.enter_context(saved_tensors_hooks(save, lambda x: x))
        hooks.callback(setattr, autograd, "_saved_tensors_hooks_disable", forbid)
        autograd._saved_tensors_hooks_disable = give_way
        yield


def _nodes_made() -> int:
    return int(torch.autograd._get_sequence_nr())  # type: ignore[attr-defined]
