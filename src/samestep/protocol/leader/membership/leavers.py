"""A machine that still answers leaves the job only when its ranks have ended the loop's pass.

A swap is not worth a wait, and is put off if that takes longer than a step. Any other change waits.
A pass that hangs gets as long as a late rank does, and is then reported as lost.
"""

from collections.abc import Sequence

from samestep.core.entries import Policy
from samestep.core.messages.agents import Heartbeat
from samestep.protocol.leader.steps.deadlines import LATE_DEADLINES


class Leavers:
    """Each roll call has one."""

    def __init__(self, now: float) -> None:
        self._alone_since = now  # Since when another machine has had to wait for them.

    def awaited(
        self, leaving: Sequence[Heartbeat], staying: Sequence[Heartbeat], policy: Policy, now: float
    ) -> list[int]:
        """The ranks whose passes the next view must wait for, given the members' answers."""
        is_excused = any(each.activity.unhurried for each in (*leaving, *staying))
        if is_excused or all(each.loop.passing for each in staying):
            self._alone_since = now
        if now - self._alone_since > LATE_DEADLINES * policy.deadline_s:
            return []
        return [rank for each in leaving for rank in each.loop.passing]


def reason_to_stay(answers: Sequence[Heartbeat]) -> str:
    """Why a resize or a swap is called off. The passes that are due need the ranks as they are."""
    if failed := [each for each in answers if each.loop.rewind]:
        return failed[0].trouble or "a pass failed"
    if any(each.loop.left for each in answers):
        return "the program left its loop"
    return "a new worker has passes to make up" * any(each.loop.owing for each in answers)
