"""What `train` does in the body and in the pass, when the optimizers' state is sharded.

Any other trained tensor, such as a parameter of the loss or one of an optimizer that `train` was
not given, gets a whole gradient as in any job.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, nullcontext
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from samestep.core.errors import UsageError
from samestep.core.shards.cut import LONGEST
from samestep.device import cuda
from samestep.state.state import State
from samestep.state.tensors import parameters_of
from samestep.system.kept import kept_pages
from samestep.system.linux import trim_heap
from samestep.torch.buckets import Reentry, two_gradients
from samestep.torch.outcome import PendingUpdate
from samestep.torch.sharded import absent, parameters
from samestep.torch.sharded.courier import LEAST_BYTES, Courier
from samestep.torch.sharded.ferry import Ferry
from samestep.torch.sharded.first_state import FirstState
from samestep.torch.sharded.known import KnownUpdate, known_class
from samestep.torch.sharded.loading import take_loaded
from samestep.torch.sharded.other import OtherUpdate
from samestep.torch.sharded.replica import as_it_is
from samestep.torch.sharded.update import PieceUpdate
from samestep.torch.shared import aliases
from samestep.torch.shared.clipping import norm_of
from samestep.torch.shared.rules import is_bare
from samestep.worker.body.run import BodyRun
from samestep.worker.session import session
from samestep.worker.sharded.holder import OnAnyThread, Piece
from samestep.worker.sharded.sharded import Link, Sharded
from samestep.worker.step import Part, Step

_LAYER_BYTES = 96 << 20  # For the gradients of a layer or two. See journal/large-step.md.


class ShardedOptimizer:
    def __init__(
        self,
        model: nn.Module,
        optimizers: Sequence[Optimizer],
        state: State,
        clip: Callable[[], float | None],
    ) -> None:
        """Make it of the job's first state, and call `begin` once that has been restored."""
        self._model, self._optimizers, self._clip, self._state = model, optimizers, clip, state
        self._norm, self._factor = 0.0, 1.0  # Of the last run.
        self._first = parameters.Parameters(model, optimizers)
        self.names = names = self._first.names
        if not names:
            raise UsageError("with shard=True, the optimizer must have parameters of the model")
        loaded = take_loaded(optimizers)
        readers = {x: y for each in loaded.values() for x, y in each.readers.items() if x in names}
        self._given, self._passes = FirstState(optimizers, names, readers), 0
        self._had_state = any(name in self._given for name in self._first)
        self._frozen = [name for name in self._first.frozen if name not in self._given]
        self._at_first: dict[Optimizer, OtherUpdate] = {}
        for each in optimizers:
            if isinstance(update := self._update_of(each), OtherUpdate) and update.named:
                first = (loaded[each].before if each in loaded else None) or as_it_is(each, model)
                self._at_first[each] = OtherUpdate(first, names, model)
                self._at_first[each].try_without_tensors()

    def begin(self, step: int, copies: int, *, round_sums: bool = False) -> None:
        """`step` is the first that this worker is to run."""
        first, names = self._first, self.names
        self._follow_settings()
        self._whole = [name for name in first if self._update_by_name[name].is_whole]
        self._largest = max(each.nbytes for each in names)
        self._forms = self._forms_now()
        self._axes = {name: x for name, x in first.axes().items() if name not in self._whole}
        self.sharded = Sharded(
            first,
            # A thawed one has the settings of its step.
            lambda piece: self._update_by_name[piece.name].first(piece, self._given),
            whole=self._whole,
            frozen=self._frozen,
            copies=copies,
            round_sums=round_sums,
        )
        owners = (each for each in self._optimizers if any(map(names.get, parameters_of(each))))
        self._guards = [absent.Guard(optimizer, names) for optimizer in owners]
        if step:  # The optimizers keep theirs until a pass, which a skipped step has not.
            self._given.let_go()

    @contextmanager
    def carrying(self, run: BodyRun) -> Iterator[None]:
        """Goes around all of a run's slots."""
        # Layers that pile up while the largest gradient is added seldom take more than that does.
        wanted = self._largest + max(self._largest, _LAYER_BYTES) + _LAYER_BYTES
        self._kept = min(wanted, Link.of(self.sharded).kept)
        most = max(self._kept - self._largest - _LAYER_BYTES, _LAYER_BYTES)
        self._ferry = Ferry(session().pool) if any(map(cuda.holds, self.names)) else None
        closing_ferry = closing(self._ferry) if self._ferry else nullcontext()
        with closing_ferry, Courier(most, run.awaiting_courier) as self._courier:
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
                if self._ferry and cuda.holds(parameter):
                    flat = parameters.in_memory_order(gradient, parameter)
                    give = partial(self.sharded.contribute, part, self.names[parameter])
                    for at in range(0, len(flat), LONGEST):
                        window = flat[at : at + LONGEST] * weight
                        self._ferry.add(window, partial(give, start=at), courier)
                elif gradient.nbytes >= LEAST_BYTES and aliases.is_alone(gradient):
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
        if self._ferry:
            self._ferry.flush(courier)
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
        self._follow_settings()
        self.require_gradients(outcome)
        self.sharded.update(step, self._for_step(means.weight, self._factor))
        Link.of(self.sharded).before_write(step, outcome.set_buffers)

    def begin_pass(self, outcome: PendingUpdate) -> float:
        """Updates the parameters that are not sharded, and returns the model's gradient's norm."""
        outcome.set_gradients(leaving_out=self.names)
        for each in outcome.inventory.model_parameters:
            if each.grad is not None:
                each.grad.mul_(self._factor)
            elif each in outcome.used:
                torch.autograd.graph.increment_version(each)
        self._let_go()
        for update in self._updates:
            update.step_the_rest()
        self._state.sharded_axes, self._state.sharded_parameters = self._axes, self.names
        return self._norm

    def check(self) -> None:
        """Call after the program's code has run. Refuses what the holders cannot follow."""
        names = parameters.sharded_parameters(self._model, self._optimizers)
        for guard in self._guards:
            guard.check()
        changed = [x for x, form in self._forms_now().items() if form != self._forms[x]]
        changed += [x for x in self.names | names if (x in names) != (x in self.names)]
        if changed:
            raise UsageError(
                f"the loop added, removed or reshaped {(self.names | names)[changed[0]]!r}, but "
                "with shard=True the optimizer's parameters are fixed. To train one only in some "
                "steps, give it to the optimizer at the start, and set its requires_grad"
            )

    def require_gradients(self, outcome: PendingUpdate) -> None:
        for update in self._updates:
            if isinstance(update, OtherUpdate):
                update.require_gradients(outcome.used)

    def _forms_now(self) -> dict[Tensor, object]:
        owners = {x: id(each) for each in self._optimizers for x in parameters_of(each)}
        return {x: (x.shape, x.stride(), x.dtype, x.device, owners.get(x)) for x in self.names}

    def _follow_settings(self) -> None:
        self._updates = list(map(self._update_of, self._optimizers))
        self._update_by_name = {name: each for each in self._updates for name in each.named}

    def _update_of(self, optimizer: Optimizer) -> PieceUpdate:
        if not is_bare(optimizer) and any(map(self.names.get, parameters_of(optimizer))):
            raise UsageError(
                f"shard=True cannot run this {type(optimizer).__name__}, since it has step hooks "
                "or a `step` that was set on the object, or is differentiable or capturable"
            )
        if known_class(type(optimizer)):
            return KnownUpdate(optimizer, self.names)
        return OtherUpdate(optimizer, self.names, self._model, self._at_first.get(optimizer))

    def _for_step(self, weight: float, factor: float) -> Callable[[Piece], None]:
        """Matrix products follow their thread's autocast. torch's own threads need the cores."""
        updates = self._update_by_name

        def function(piece: Piece) -> None:
            updates[piece.name].apply(piece, weight=weight, factor=factor)

        return function if self._whole or torch.get_num_threads() > 1 else OnAnyThread(function)

    def _let_go(self) -> None:
        """The pieces have been built."""
        self._passes += 1
        if self._passes == 1:
            self._given.let_go()
            for guard in self._guards:
                guard.let_go()
        elif self._passes == 2 and self._had_state:  # The job has held it until the first ended.
            trim_heap()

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
