"""Tells from a job's statuses when the agents that `samestep drain` names have left.

An agent that the status no longer lists may be cut off, restarting, or unknown to a new leader. So
it has left at once only if the leader has heard of its notice. Otherwise it gets time to return.
"""

from samestep.core.errors import DataError, Unavailable
from samestep.core.messages.agents import Drain
from samestep.core.messages.status import AgentStatus, Status
from samestep.protocol.leader.checkpoints.copies import uncopied


class Leavers:
    def __init__(self, order: Drain, status: Status, now: float, *, patience_s: float) -> None:
        self.named = {each.id: each for each in status.agents if order.names(each.address)}
        self._patience_s, self._seen_at = patience_s, dict.fromkeys(self.named, now)
        self._noticed: set[str] = set()
        self._last_copies: dict[str, tuple[int, ...]] = {}

    def review(self, status: Status, now: float) -> list[AgentStatus] | None:
        """Returns those that have yet to be given notice, or None once all have left.

        Raises `DataError` if one has the last copy of a checkpoint, and `Unavailable` if one has
        fallen silent with no notice.
        """
        self._last_copies |= status.last_copies  # A new leader does not know those who have left.
        self._noticed |= {each.id for each in status.agents if each.leaving} | {*status.last_copies}
        by_home = {each.home: each for each in status.agents}
        for id_, former in [*self.named.items()]:
            if id_ not in self._noticed and (successor := by_home.get(former.home)):
                del self.named[id_]
                self.named[successor.id] = successor
        present = [each for each in status.agents if each.id in self.named]
        self._seen_at |= {each.id: now for each in present}
        unsure = self.named.keys() - status.last_copies.keys()
        may_return = any(now < self._seen_at[id_] + self._patience_s for id_ in unsure)
        if (present or may_return) and not status.over:
            return [each for each in present if not each.leaving]
        self._require_all_gone(is_over=status.over)
        return None

    def _require_all_gone(self, *, is_over: bool) -> None:
        steps = self._last_copies
        if lost := [uncopied(steps[x.id], x.home) for x in self.named.values() if steps.get(x.id)]:
            raise DataError("; ".join(lost))
        silent = [each.address for each in self.named.values() if each.id not in self._noticed]
        if silent and not is_over:
            raise Unavailable(
                f"the agent at {', '.join(silent)} fell silent before it had taken the notice. It "
                "has handed nothing over, and if it comes back, it joins the job again"
            )
