"""A job's data plan: phases, batch sizes and slots. Only the part after the cursor may change."""

import math

from samestep.core.entries import DataPhase, Start
from samestep.core.order.order import lanes_span_epochs
from samestep.core.order.steps import BatchRun, BatchSchedule, Stages, batches_within, stages_of

PLAN_SETTINGS = "manifest", "global_batch", "slots"
Plan = tuple[tuple[tuple[int, str], ...], Stages, Stages]


def plan_of(start: Start) -> Plan:
    """The first step and the value of each phase's fingerprint, batch size and number of slots."""
    phases = tuple((phase.step, phase.manifest) for phase in start.phases)
    return phases, start.settings.global_batch, stages_of(start.settings.slots)


def moves_the_past(was: Start, now: Start, cursor: int, order_version: int) -> str:
    """Why the steps before `cursor` would hold other records under `now`, if they would."""
    if bool(was.settings.slots) != bool(now.settings.slots):
        return refusal("slots", was.settings.slots, now.settings.slots)
    if plan_of(was) == plan_of(now) or not cursor:
        return ""
    for name, old, new in zip(PLAN_SETTINGS, plan_of(was), plan_of(now), strict=True):
        past = [each for each in old if each[0] < cursor]
        if past != [each for each in new if each[0] < cursor]:
            later = f"{name}={[*past, (cursor, new[-1][1])]}"
            example = "by a further phase" if name == "manifest" else f"as in {later}"
            return (
                f"{refusal(name, _spelled(old), _spelled(new))} "
                f"It can change only from step {cursor} on, {example}."
            )
    phase = [phase for phase in now.phases if phase.step < cursor][-1]
    spanned = lanes_span_epochs(order_version, phase.step, len(phase.sources))
    if spanned and _lanes_plan(was, phase, cursor) != _lanes_plan(now, phase, cursor):
        return (
            "this job reads its data in blocks, whose order in an epoch depends on all of that "
            "epoch's batch sizes. So global_batch cannot change, and a change that it had planned "
            "cannot be dropped, within the epoch under way. To change it, begin a phase at that "
            "step, which may have the same manifest."
        )
    return ""


def refusal(name: str, was: object, now: object) -> str:
    return (
        f"{name} was {was!r} when this job last ran, and is now {now!r}. Change it back, or start "
        "a new job in another folder."
    )


def _lanes_plan(start: Start, phase: DataPhase, cursor: int) -> list[BatchRun]:
    """The steps for which the lanes of the last commit's epoch are laid out, if it has lanes."""
    if not any(in_blocks for _, _, in_blocks in phase.sources):
        return []
    stop = min((each.step for each in start.phases if each.step > phase.step), default=math.inf)
    batches = batches_within(start.settings.global_batch, phase.step, stop)
    steps = BatchSchedule(sum(records for records, _, _ in phase.sources), batches)
    return steps.runs_of(steps.run_from(cursor - 1 - phase.step).epoch)


def _spelled(changes: tuple[tuple[int, object], ...]) -> object:
    """As the program passes it to `join`."""
    return changes[0][1] if len(changes) == 1 else list(changes)
