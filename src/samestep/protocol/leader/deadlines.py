"""Patience: when a wait has gone on so long that the attempt should be given up.

Only ranks that are not blocked in the library are ever blamed. Each miss doubles the deadline, so
a rank that is merely slow always gets its time in the end.
"""

from collections.abc import Sequence
from typing import NamedTuple

from samestep.core.entries import Policy
from samestep.core.messages.agents import Heartbeat
from samestep.core.reduce.spec import spell

_STARTING_GRACE_S = 10.0  # For imports, which no deadline for a step allows for.
_PREPARING_DEADLINES = (
    30  # Before a run's first step, a rank may be downloading or converting data.
)


class MissedDeadline(NamedTuple):
    reason: str
    evict: tuple[int, ...] = ()


class Deadlines:
    def __init__(self) -> None:
        self.waiting_for = ""
        self._misses = self._stalls = 0
        self._blamed: set[int] = set()
        self._excused_s = 0.0

    def review(
        self, heartbeats: Sequence[Heartbeat], policy: Policy, *, everyone: bool, cold: bool
    ) -> MissedDeadline | None:
        """`beats` are those that reflect the current step; `everyone` if each member's does.

        `cold` if no live worker had the state that this view began with.
        """
        waited_s = max((heartbeat.waited_s for heartbeat in heartbeats), default=0.0)
        # The time spent waiting for unhurried work must not count against the step after it.
        if waited_s < self._excused_s or any(heartbeat.unhurried for heartbeat in heartbeats):
            self._excused_s = waited_s
        waited_s -= self._excused_s
        deadline_s = self._deadline_s(policy)
        busy = [rank for heartbeat in heartbeats for rank in heartbeat.busy]
        self.waiting_for = (
            f"ranks {spell(busy)}, for {waited_s:.0f} s" if busy and waited_s > 1 else ""
        )

        def allowed_s(heartbeat: Heartbeat) -> float:
            deadlines = _PREPARING_DEADLINES if cold and heartbeat.preparing else 1
            return deadlines * deadline_s + heartbeat.starting * _STARTING_GRACE_S

        late = {
            rank
            for heartbeat in heartbeats
            if waited_s > allowed_s(heartbeat)
            for rank in heartbeat.busy
        }
        if late:
            evict, self._blamed = late & self._blamed, late - self._blamed
            self._misses += 1
            return MissedDeadline(
                f"ranks {spell(late)} missed the deadline of {deadline_s:g} s", tuple(evict)
            )
        # A link that fails is reported within one time-out. This is for whatever else can stick.
        patience_s = 2 * policy.machine_timeout_s * 2**self._stalls
        if everyone and all(heartbeat.idle for heartbeat in heartbeats) and waited_s > patience_s:
            self._stalls += 1
            return MissedDeadline(f"nothing moved for {patience_s:g} s")
        return None

    def passed(self, took_s: float, policy: Policy) -> None:
        """A step is through. The deadline shrinks back, as far as that step would have allowed."""
        self.waiting_for = ""
        self._blamed.clear()
        self._excused_s = 0.0
        self._stalls = 0
        while self._misses and took_s < self._deadline_s(policy) / 2:
            self._misses -= 1

    def _deadline_s(self, policy: Policy) -> float:
        return policy.deadline_s * 2.0**self._misses
