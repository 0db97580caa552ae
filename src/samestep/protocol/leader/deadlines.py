"""Decides when a wait has gone on for so long that the attempt should be given up.

A rank that is blocked in samestep is waiting for others, so it is never blamed, and that time does
not count against it later. Nor is an attempt given up while any machine receives bytes. Each miss
doubles the deadline, so a rank that is merely slow always gets its time in the end.
"""

from collections.abc import Sequence
from typing import NamedTuple

from samestep.core.entries import Policy
from samestep.core.messages.agents import Heartbeat, Trust
from samestep.core.reduce.spec import spell

_STARTING_GRACE_S = 10.0  # Extra time for a new worker to import its modules.
# Before a run's first step, a rank may be downloading or converting data.
_PREPARING_DEADLINES = 30


class MissedDeadline(NamedTuple):
    reason: str
    evict: tuple[int, ...] = ()


class Deadlines:
    def __init__(self) -> None:
        self.waiting_for = ""
        self._misses = self._stalls = 0
        self._blamed: set[int] = set()
        self._excused_s = 0.0
        # By agent: how long the wait had lasted when none of its ranks was busy.
        self._blameless_s: dict[int, float] = {}

    def review(
        self, heartbeats: Sequence[Heartbeat], policy: Policy, *, everyone: bool, cold: bool
    ) -> MissedDeadline | None:
        """Returns why the attempt should be given up, or None while it may go on.

        `heartbeats` are those that were sent during this attempt, and `everyone` says that each
        member has sent one. `cold` says that no live worker had the state that this view began
        with.
        """
        waited_s = max((heartbeat.activity.waited_s for heartbeat in heartbeats), default=0.0)
        # Some work has no deadline, such as an evaluation. The time spent waiting for it must not
        # count against the step that follows.
        unhurried = any(heartbeat.activity.unhurried for heartbeat in heartbeats)
        if waited_s < self._excused_s or unhurried or _all_in_a_pass(heartbeats):
            self._excused_s = waited_s
        for heartbeat in heartbeats:
            agent = heartbeat.machine.id
            blameless_s = self._blameless_s.get(agent, 0.0) if heartbeat.activity.busy else waited_s
            self._blameless_s[agent] = min(blameless_s, waited_s)
        deadline_s, counted_s = self._deadline_s(policy), waited_s - self._excused_s
        busy = [rank for heartbeat in heartbeats for rank in heartbeat.activity.busy]
        self.waiting_for = (
            f"ranks {spell(busy)}, for {counted_s:.0f} s" if busy and counted_s > 1 else ""
        )

        def allowed_s(heartbeat: Heartbeat) -> float:
            deadlines = _PREPARING_DEADLINES if cold and heartbeat.activity.preparing else 1
            return deadlines * deadline_s + heartbeat.activity.starting * _STARTING_GRACE_S

        late = {
            rank
            for heartbeat in heartbeats
            if waited_s - max(self._excused_s, self._blameless_s[heartbeat.machine.id])
            > allowed_s(heartbeat)
            for rank in heartbeat.activity.busy
        }
        if late:
            evict, self._blamed = late & self._blamed, late - self._blamed
            self._misses += 1
            return MissedDeadline(
                f"ranks {spell(late)} missed the deadline of {deadline_s:g} s", tuple(evict)
            )
        # Every rank waits, so none can be blamed. A failed link would have been reported within one
        # time-out, so this catches any other way of getting stuck.
        patience_s = 2 * policy.machine_timeout_s * 2**self._stalls
        stuck = all(
            heartbeat.loop.exited  # It waits for nothing, but may still owe another the state.
            or (heartbeat.activity.idle and heartbeat.activity.waited_s > patience_s)
            for heartbeat in heartbeats
        )
        if everyone and stuck and counted_s > patience_s:
            self._stalls += 1
            return MissedDeadline(f"nothing moved for {patience_s:g} s")
        return None

    def passed(self, took_s: float, policy: Policy) -> None:
        """Call when a step has ended.

        The deadline halves again, as long as that step would meet it.
        """
        self.waiting_for = ""
        self._blamed.clear()
        self._blameless_s.clear()
        self._excused_s = 0.0
        self._stalls = 0
        while self._misses and took_s < self._deadline_s(policy) / 2:
            self._misses -= 1

    def _deadline_s(self, policy: Policy) -> float:
        return policy.deadline_s * 2.0**self._misses


def _all_in_a_pass(heartbeats: Sequence[Heartbeat]) -> bool:
    """Whether every worker with a state is at work in a pass. None lags, though new ones wait."""
    holders = sum(trust is not Trust.NO_STATE for each in heartbeats for trust in each.trust)
    return 0 < holders == sum(len({*x.loop.passing} & {*x.activity.busy}) for x in heartbeats)
