"""The loops that the program sees: each committed step, with checks around its update."""

import math
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from typing import Any, cast

from torch import Tensor, nn
from torch.optim import Optimizer

from samestep.core.errors import UsageError
from samestep.torch.body import Body, LossFunction
from samestep.torch.checks import LostGradientCheck, NanCheck
from samestep.torch.in_vain import InVainCheck
from samestep.torch.inventory import Inventory, Successors
from samestep.torch.outcome import PendingUpdate
from samestep.torch.placeholders import AppliedGradients
from samestep.torch.reductions import offering
from samestep.torch.sharded.optimizer import ShardedOptimizer
from samestep.torch.shared.sharing import Sharing
from samestep.torch.shared.update import Update
from samestep.torch.sums import GRAD_NORM
from samestep.torch.untrained import UntrainedCheck
from samestep.worker.job import Job
from samestep.worker.one_loop import one_loop
from samestep.worker.prepare.preparers import PREPARERS, Prepare
from samestep.worker.session import session
from samestep.worker.step import Step

_Steps = Iterator[tuple[Step, Tensor]]


@one_loop
def train(
    job: Job,
    model: nn.Module,
    optimizer: Optimizer | Sequence[Optimizer],
    loss: LossFunction,
    clip: float | Callable[[], float | None] | None = None,
    *,
    # A machine then holds only its part of the optimizer's state. It is off because owners run each
    # update twice, and clipping and bfloat16 get other bits. Turn it on when that state does not
    # fit in a machine. See journal/sharded-step.md and journal/sharded-torch.md.
    shard: bool = False,
    copies: int = 3,
    round_sums: bool = False,  # See `Sharded` for what it gains, and why it is off.
    prepare: Prepare | None = None,
    preparers: int = PREPARERS,
) -> _Steps:
    """Yield each committed step and its mean loss, after the optimizer has applied it.

    The weights are those of a loop over `backward` that calls
    `clip_grad_norm_(model.parameters(), clip)`, if `clip` is given, and `optimizer.step()`. But a
    machine's workers hold one copy of the optimizer's state, and share the update.
    The gradients are gone by then, and a loop that uses one is stopped.
    `step.metrics["grad_norm"]` is their norm before clipping. If the loop changes the clip, pass a
    function that returns it. Several optimizers are given as a list, and step in its order.

    With `shard`, the optimizers' state is cut into pieces that each lie on `copies` machines, and
    a bfloat16 model has float32 master weights there. The norm is then that of `samestep.Sharded`,
    and `round_sums` is as there.
    """
    body = _body(job, model, loss)
    optimizers = _listed(optimizer)
    if round_sums and not shard:
        raise UsageError("round_sums needs shard=True")

    def limit() -> float | None:
        return _limit(clip() if callable(clip) else clip)

    limit()
    inventory = Inventory(model, body.state)
    if any(scaler.is_enabled() for scaler in inventory.scalers):
        raise UsageError("a GradScaler must make the update itself, so use `backward`, not `train`")
    current = Successors(model, optimizers, body.state)
    sharing, applied = Sharing(session()), AppliedGradients(current.optimizers)
    untrained = UntrainedCheck(inventory, current.optimizers, last_step=job._limit - 1)
    last: Optimizer | None = None

    def update(step: Step, outcome: PendingUpdate) -> AbstractContextManager[None]:
        nonlocal last
        now = current.optimizers()
        clipped = outcome.inventory.model_parameters
        if (successor := current.model(now)) is not model:
            clipped = [*successor.parameters()]
        step.metrics[GRAD_NORM] = Update(sharing, outcome, now, clipped, limit()).run(
            step.number, is_first=now[0] is not last
        )
        last = now[0]
        return applied.hidden(outcome.trained, clipped)

    @contextmanager
    def sharded_update(step: Step, outcome: PendingUpdate) -> Iterator[None]:
        assert body.shards is not None
        step.metrics[GRAD_NORM] = body.shards.begin_pass(outcome)
        with applied.hidden(outcome.trained, outcome.inventory.model_parameters):
            yield
        if current.optimizers() != optimizers:
            raise UsageError(
                "the loop replaced the optimizer, but with shard=True its state lies with the "
                "holders. Change the settings in its param_groups instead"
            )
        body.shards.check()

    def sharded_steps() -> _Steps:
        state = session().state
        assert state is not None
        body.shards = shards = ShardedOptimizer(model, optimizers, state, limit)
        job._loop.arrive()  # A restore needs the optimizer's own `state`.
        shards.begin(job.first_step, copies, round_sums=round_sums)
        job.shard(shards.sharded)
        yield from _steps(loop, sharded_update, untrained)

    loop = job.steps(body, prepare=prepare, preparers=preparers)
    return sharded_steps() if shard else _steps(loop, update, untrained)


@one_loop
def backward(
    job: Job,
    model: nn.Module,
    loss: LossFunction,
    *,
    prepare: Prepare | None = None,
    preparers: int = PREPARERS,
) -> _Steps:
    """Yield each committed step and its mean loss, with every trained parameter's `.grad` set.

    Those are the parameters of `model` and of the optimizers in the job's state.

    `loss(part)` runs the model on `part.records` and returns their mean loss. If that is a mean
    over something else, such as unpadded tokens, it returns `(mean, how many)`. It may also
    return a dict of numbers last, whose sums over the step are in `step.metrics`. It is never
    given an empty part, and it may run more than once for a step. `prepare` is as in `job.steps`.
    """
    lost_gradients = LostGradientCheck()

    def hand_over(step: Step, outcome: PendingUpdate) -> AbstractContextManager[None]:
        outcome.set_gradients()
        return lost_gradients.around_update(step.number, outcome.loss, outcome.trained)

    body = _body(job, model, loss)
    return _steps(job.steps(body, prepare=prepare, preparers=preparers), hand_over)


def _body(job: Job, model: nn.Module, loss: LossFunction) -> Body:
    if not isinstance(model, nn.Module):
        raise UsageError(f"model must be a torch.nn.Module, not a {type(model).__name__}")
    state = session().state
    assert state is not None
    return Body(model, loss, state, range(job._first_step, job._limit))


def _listed(given: Any) -> list[Optimizer]:
    optimizers = list(given) if isinstance(given, list | tuple) and given else [given]
    for each in optimizers:
        if not isinstance(each, Optimizer):
            raise UsageError(
                f"optimizer must be a torch.optim.Optimizer, not a {type(each).__name__}; "
                "the call is train(job, model, optimizer, loss), with one optimizer or several"
            )
    if len(set(map(id, optimizers))) < len(optimizers):
        raise UsageError("the list has an optimizer twice, which would apply each gradient twice")
    return optimizers


def _limit(clip: Any) -> float | None:
    try:
        limit = None if clip is None else float(clip)
    except (TypeError, ValueError):
        limit = math.nan
    if limit is not None and (isinstance(clip, bool) or not limit > 0):
        raise UsageError(f"clip must be the largest norm, a number above 0, or None; got {clip!r}")
    return limit


def _steps(
    loop: Iterator[tuple[Step, PendingUpdate]],
    around_pass: Callable[[Step, PendingUpdate], AbstractContextManager[None]],
    untrained: UntrainedCheck | None = None,
) -> _Steps:
    nans, in_vain = NanCheck(), InVainCheck()
    steps = cast(Generator[tuple[Step, PendingUpdate], None, None], iter(loop))
    for step, outcome in steps:
        outcome.set_buffers()
        nans.before_update(step.number, outcome.trained)
        try:
            with (
                offering(outcome.reduced),
                in_vain.around_pass(outcome.buffers, outcome.lost_changes),
                around_pass(step, outcome),
                untrained.around_pass(step, outcome) if untrained else nullcontext(),
            ):
                yield step, outcome.loss
        except GeneratorExit:
            # Python drops an error that is raised while a generator closes. So this one is thrown
            # into the job's loop, which keeps it and raises it when the job ends.
            if error := nans.find() or (untrained and untrained.find()):
                with suppress(UsageError):
                    steps.throw(error)
            raise
        if error := nans.find():
            raise error
