"""With `balance`, churn puts a periodic checkpoint off by less than half its period.

A resume from it must skip no pass. So it is written at one step, and the state is recorded at a
later one, at both of which every machine with a state votes. Under churn that may never happen.

Once it is overdue, the job therefore insists on a pause before each of those steps. It drops the
machines that are silent, as the time-out soon would, and recalls the other followers. A pause is
over too soon for many losses to spoil it. See `pauses.py`.

It does not pause for a follower that stands still. The checkpoint could come no sooner for that.
"""

from samestep.protocol.leader.membership.cover import Cover
from samestep.protocol.leader.term import Term

_WAITING_PERIODS = 0.25  # The two pauses, and the step between them, have as long again.
_LEAST_TIMEOUTS = 2  # One machine that has gone is no reason to hold a step up.


def clear_the_way(term: Term, cover: Cover, step: int, *, is_due: bool) -> bool:
    """Call between two steps. Returns whether `step` is to recall its followers."""
    roster, policy, schedule = term.roster, term.roster.policy, term.checkpoint_schedule
    if not (is_due or schedule.needs_check(step)):
        return False
    if (put_off_s := schedule.put_off_s(term.port.date(), is_held=cover.owes_passes)) is None:
        return False
    if cover.has_stuck_follower:
        return False
    put_off_s += max(cover.lateness.usual_s, schedule.period.step_s)  # By the next chance.
    least_s = _LEAST_TIMEOUTS * policy.machine_timeout_s
    every_s = schedule.period.seconds(policy)
    waits_s = min(policy.deadline_s, max(_WAITING_PERIODS * every_s, least_s))
    if put_off_s > max(waits_s, policy.machine_timeout_s):
        schedule.pauses_at = step
        silent_s = cover.lateness.missed_heartbeats * policy.heartbeat_s
        for agent in cover.owing & roster.heartbeats.keys():
            if roster.silence_s(agent) > silent_s:
                roster.forget(agent)
    return put_off_s > waits_s
