"""Lets spares start the program in the background, before a swap or a resize gives them a place.

Their workers wait in `join`, so the job then stops only for them to get the state, if at all.
"""

from collections.abc import Collection, Mapping, Sequence
from itertools import accumulate

from samestep.core.entries import Machine, Policy
from samestep.core.messages.agents import Heartbeat

# A spare that is not ready after this many deadlines gets its place anyway, where the usual rules
# for a late rank apply. An invitation that is not renewed for as long is withdrawn.
_DEADLINES = 3


class Invitations:
    def __init__(self) -> None:
        self.open: dict[int, tuple[int, int]] = {}  # By agent, its first rank and the world size.
        self._made_at = self._renewed_at = 0.0

    def invite(self, machines: Sequence[Machine], members: Collection[int], now: float) -> None:
        """`machines` are to make up the next view."""
        ends = list(accumulate(machine.workers for machine in machines))
        wanted = {
            machine.id: (end - machine.workers, ends[-1])
            for machine, end in zip(machines, ends, strict=True)
            if machine.id not in members
        }
        if wanted != self.open:
            self.open, self._made_at = wanted, now
        self._renewed_at = now

    def are_ready(self, heartbeats: Mapping[int, Heartbeat], policy: Policy) -> bool:
        """Whether each spare has started the program, or has failed to."""
        answers = (heartbeats[agent] for agent in self.open)
        waited_s = self._renewed_at - self._made_at
        return waited_s > _DEADLINES * policy.deadline_s or all(
            each.activity.joining or each.failure or each.loop.exited for each in answers
        )

    def expire(self, members: Collection[int], policy: Policy, now: float) -> None:
        is_stale = now - self._renewed_at > _DEADLINES * policy.deadline_s
        rest = {agent: ranks for agent, ranks in self.open.items() if agent not in members}
        self.open = {} if is_stale or (rest != self.open and not policy.pool) else rest
