"""What `train` does in the body and in the pass, when the optimizer's state is sharded.

Any other trained tensor, such as a parameter of the loss or one of a second optimizer, gets a whole
gradient as in any job.
"""

import math
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from samestep.core.errors import UsageError
from samestep.core.shards.cut import LONGEST
from samestep.state.state import State
from samestep.system.kept import kept_pages
from samestep.torch.buckets import Reentry, two_gradients
from samestep.torch.outcome import PendingUpdate
from samestep.torch.sharded import absent, parameters
from samestep.torch.sharded.courier import LEAST_BYTES, Courier
from samestep.torch.sharded.update import PieceUpdate
from samestep.torch.shared import aliases
from samestep.torch.shared.clipping import norm_of
from samestep.worker.body.run import BodyRun
from samestep.worker.sharded.sharded import Link, Sharded
from samestep.worker.step import Part, Step

_LAYER_BYTES = 96 << 20  # For the gradients of a layer or two. See journal/large-step.md.


class ShardedOptimizer:
    def __init__(
        self,
        model: nn.Module,
        optimizer: Optimizer,
        first: parameters.Parameters,
        state: State,
        clip: Callable[[], float | None],
        copies: int,
        *,
        round_sums: bool = False,
    ) -> None:
        self._model, self._optimizer, self._clip, self._state = model, optimizer, clip, state
        self._norm, self._factor = 0.0, 1.0  # Of the last run.
        self.names = names = first.names
        for name, each in model.named_parameters():
            if not each.is_cpu:
                raise UsageError(f"shard=True is for the CPU, and {name!r} is on {each.device}")
            if each in names and optimizer.state.get(each):
                raise UsageError(
                    f"the optimizer already has state for {name!r}, and shard=True builds that on "
                    "the holders. Start a new run, with an optimizer whose `state` is empty"
                )
        if not names:
            raise UsageError("with shard=True, the optimizer must have parameters of the model")
        self._update = update = PieceUpdate(optimizer, names)
        self._largest = max(each.nbytes for each in names)
        self._forms, self._axes = list(map(_form, names)), first.axes()
        self.sharded = Sharded(
            first,
            lambda piece: self._update.first(piece),  # A thawed one has the settings of its step.
            whole=list(first) if update.is_whole else [],
            frozen=first.frozen,
            copies=copies,
            round_sums=round_sums,
        )
        self._guard = absent.Guard(optimizer, names)

    @contextmanager
    def carrying(self, run: BodyRun) -> Iterator[None]:
        """Goes around all of a run's slots."""
        # Layers that pile up while the largest gradient is added seldom take more than that does.
        wanted = self._largest + max(self._largest, _LAYER_BYTES) + _LAYER_BYTES
        self._kept = min(wanted, Link.of(self.sharded).kept)
        most = max(self._kept - self._largest - _LAYER_BYTES, _LAYER_BYTES)
        with Courier(most, run.awaiting_courier) as self._courier:
            run.before_wait = self._courier.await_work
            yield

    def begin_slot(self) -> None:
        self._courier.resume()

    @contextmanager
    def sending(
        self, part: Part, weight: float, used: set[Tensor], reentry: Reentry
    ) -> Iterator[None]:
        """Contributes and frees each gradient that the block makes, and notes it in `used`."""

        def take(parameter: Tensor) -> None:
            gradient, parameter.grad = parameter.grad, None
            if gradient is not None:
                if parameter in used:
                    raise two_gradients()
                used.add(parameter)
                gradient = gradient.detach().to_dense()  # If the first is kept, this is not alone.
                if gradient.nbytes >= LEAST_BYTES and aliases.is_alone(gradient):
                    # It is scaled here, since another thread may not flush to zero as this does.
                    scaled = gradient if weight == 1 else gradient.mul_(weight)
                    courier.carry(self._windows(part, parameter, scaled, 1), scaled.nbytes)
                elif gradient.nbytes < LEAST_BYTES and not courier.is_idle:  # That has the locks.
                    copy = gradient.clone() if weight == 1 else gradient * weight
                    courier.carry(self._windows(part, parameter, copy, 1), copy.nbytes)
                else:
                    for task in self._windows(part, parameter, gradient, weight):
                        task()

        def on_gradient(parameter: Tensor) -> None:
            if not reentry.must_wait():
                take(parameter)

        courier = self._courier
        courier.finish()  # The last slot's gradients must leave the kept pages first.
        with kept_pages(self._kept), ExitStack() as hooks:
            for each in self.names:
                if each.requires_grad:
                    register: Any = each.register_post_accumulate_grad_hook
                    hooks.enter_context(register(on_gradient))
            yield
            for each in self.names:
                take(each)
        if courier.is_idle:
            courier.finish()  # It may have failed.
            self.sharded.finish(part)
        else:
            courier.pause()  # Until the next slot begins, or the worker waits for others.
            courier.carry([partial(self.sharded.finish, part)], 0)

    def end_body(self, step: Step, outcome: PendingUpdate) -> None:
        """Finds the norm, and leaves the update for the holders."""
        self.check()
        means, in_model = outcome.means, outcome.inventory.model_parameters
        others = [each for each in in_model if each in outcome.used and each not in self.names]
        norms = map(norm_of, means.in_turn(others))
        self._norm = math.hypot(self.sharded.norm(step) / means.weight, *norms)
        limit = self._clip()
        self._factor = 1.0 if limit is None else min(limit / (self._norm + 1e-6), 1.0)
        self._update = update = PieceUpdate(self._optimizer, self.names)
        self.sharded.update(step, update.for_step(means.weight, self._factor))
        Link.of(self.sharded).before_write(step, outcome.set_buffers)

    def begin_pass(self, outcome: PendingUpdate) -> float:
        """Updates the parameters that are not sharded, and returns the model's gradient's norm."""
        outcome.set_gradients(leaving_out=self.names)
        for each in outcome.inventory.model_parameters:
            if each.grad is not None:
                each.grad.mul_(self._factor)
            elif each in outcome.used:
                torch.autograd.graph.increment_version(each)
        self._optimizer.step()
        self._state.sharded_axes = self._axes
        return self._norm

    def check(self) -> None:
        """Call after the program's code has run. Refuses what the holders cannot follow."""
        names = parameters.sharded_parameters(self._model, self._optimizer)
        self._guard.check()
        changed = [x for x, old in zip(self.names, self._forms, strict=True) if _form(x) != old]
        changed += [x for x in self.names | names if (x in names) != (x in self.names)]
        if changed:
            raise UsageError(
                f"the loop added, removed or reshaped {(self.names | names)[changed[0]]!r}, but "
                "with shard=True the optimizer's parameters are fixed. To train one only in some "
                "steps, give it to the optimizer at the start, and set its requires_grad"
            )

    def _windows(
        self, part: Part, parameter: Tensor, gradient: Tensor, weight: float
    ) -> list[Callable[[], None]]:
        """Each contributes some of the gradient."""
        flat, name = parameters.in_memory_order(gradient, parameter), self.names[parameter]

        def contribute(start: int) -> None:
            window = flat[start : start + LONGEST]
            scaled = window if weight == 1 else window * weight  # Two gradients may share memory.
            self.sharded.contribute(part, name, scaled, start=start)

        return [partial(contribute, start) for start in range(0, len(flat), LONGEST)]


def _form(parameter: Tensor) -> object:
    return parameter.shape, parameter.stride(), parameter.dtype, parameter.device
