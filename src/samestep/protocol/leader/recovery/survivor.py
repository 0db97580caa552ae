"""When and how passes are matched that only one worker, the *survivor*, has run. See `matching`.

The survivor waits *ahead*, with all that it holds outside `state`. The other ranks begin from the
newest matched checkpoint, and share its slots until their ordinary replay has come to its step.

    The job                                   Replays
    has to wait for new workers anyway        at once
    goes on without them, under `balance`     when they have all caught up
    has one worker, or no checkpoint left     when that changes, or else at its end
    finds that the checkpoint's read hangs    when that disk answers, or else at its end
    is to stop, and the replay is long        at the resume

    If                                        Then every worker is restarted for the replay
    the others give other bits for its slots  at once, in a trial
    its state is itself a copy                at once, in a trial
    the step function fails on further slots  at the job's end, when the last state is in the ledger
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from samestep.core.entries import Machine, StateCheck, StateSource, View
from samestep.core.messages.agents import Heartbeat, Trust
from samestep.protocol.leader.recovery import carried
from samestep.protocol.leader.recovery.plan import (
    Recovery,
    ends_unmatched,
    latest_restore,
    newest_checkpoint,
    plan_recovery,
)
from samestep.protocol.leader.term import Sharing, Term
from samestep.protocol.tally import Tally

STOP_STEPS = 64  # A stop waits for no longer a replay.


def with_replay(term: Term, machines: Sequence[Machine], plan: Recovery) -> Recovery | None:
    """The plan to use in place of one that would copy a live state. None if the job must wait."""
    history, policy, near = term.history, term.roster.policy, _at_hand(term, machines)
    if plan.source is not StateSource.LIVE or policy.replay_from is not None:
        return plan
    admitted_at, size = dict[int, int](), 0
    for machine in machines:
        if machine.id in term.members and near[machine.id].holds == plan.start:
            admitted_at |= {size + x: at for x, at in near[machine.id].loop.admitted_at.items()}
        size += machine.workers
    if history.is_matched(plan.start, admitted_at.values()):
        return plan
    survivors = [rank for rank, at in admitted_at.items() if at <= history.matching.upto]
    if survivors and size > 1 and term.sharing is Sharing.WORKS:
        behind = {agent: _behind(each, plan.start) for agent, each in near.items()}
        replay = plan_recovery(history, machines, behind, policy, patient=True)
        if replay and not (term.stop_requested and plan.start - replay.start > STOP_STEPS):
            return replay._replace(ahead=plan.start, survivor=survivors[0])
    if plan.start == history.limit and ends_unmatched(history):
        files = {agent: replace(x, holds=None) for agent, x in term.roster.heartbeats.items()}
        return plan_recovery(history, machines, files, policy, patient=False)
    return plan


def reason_to_put_off(term: Term, view: View) -> str:
    """Why the job should go on from the survivor, and not wait for this view's checkpoint."""
    donors = map(term.roster.heartbeats.get, (each.id for each in view.donors))
    hung = [each.machine.address for each in donors if each and each.process.disk_hangs]
    if hung and view.ahead and view.source is StateSource.CHECKPOINT:
        return f"the disk of {hung[0]} does not answer, so the replay is put off"
    return ""


def _at_hand(term: Term, machines: Sequence[Machine]) -> dict[int, Heartbeat]:
    """The heartbeats, with only the checkpoints that these machines can get now."""
    near = term.roster.within_reach(machines).items()
    return {agent: replace(x, files=()) if x.process.disk_hangs else x for agent, x in near}


def _behind(heartbeat: Heartbeat, step: int) -> Heartbeat:
    """As if the machine had no worker at `step`. Its others may be part way through the replay."""
    if heartbeat.holds != step:
        return heartbeat
    replays = heartbeat.step < step and heartbeat.trust.count(Trust.TRUSTED) > 1
    return replace(heartbeat, holds=heartbeat.step if replays else None)


def has_unmarked(term: Term, following: Iterable[int]) -> bool:
    """Whether a follower's state is later than the mark, so that its passes would match none.

    No state is recorded while it follows. The others then compare theirs only to move the mark.
    """
    upto, heard = term.history.matching.upto, map(term.roster.heartbeats.get, following)
    return any(each.activity.joining or (each.loop.since or 0) > upto for each in heard if each)


def moves_mark(term: Term, tally: Tally) -> bool:
    history = term.history
    is_new = history.matching.upto < tally.step == history.cursor and not history.matching.owed
    is_agreed = tally.checked and not tally.dispute and term.recorded_state(tally.step) is None
    return is_new and is_agreed and history.is_matched(tally.step, tally.admitted_at.values())


def should_wait(term: Term, tally: Tally, state: StateCheck | None) -> bool:
    """Whether the view is to end before this step is committed, so that the survivor can wait."""
    is_possible = term.sharing is Sharing.WORKS and term.matches_at != tally.step
    return is_possible and _checkpoint_due(term, state) is not None and _has_survivor(term, tally)


def needs_trial(term: Term, tally: Tally, state: StateCheck | None) -> bool:
    if (start := _checkpoint_due(term, state)) is None:
        return False
    is_lossless = not carried.is_lost(term.history, term.roster.policy, start, ())
    return term.sharing is Sharing.DIFFERS or (is_lossless and not _has_survivor(term, tally))


def _has_survivor(term: Term, tally: Tally) -> bool:
    return min(tally.admitted_at.values()) <= term.history.matching.upto


def _checkpoint_due(term: Term, state: StateCheck | None) -> int | None:
    """The step from which to replay, if this state is unmatched and the job has all its ranks."""
    if state is None or state.alone or not state.unmatched:
        return None
    if term.directive.following or term.stop_requested:
        return None
    history, near = term.history, _at_hand(term, [*term.members.values()])
    last = latest_restore(history, term.roster.policy, term.member_heartbeats)
    found = newest_checkpoint(history, near, history.origin, last)
    return found[0].step if found else None
