"""With `balance`, a sharded job replaces a hung worker long before its deadlines would.

Nobody keeps new weights for a follower, so a holder cannot be covered and catch up later. Its
worker is started again instead, and the others go on meanwhile. Since that costs more than a cover,
the worker gets the time-out, and the step must be a whole step late. A slot may be long on any
machine, so this happens once in a step, and doubles the patience. A machine may be only very slow,
which the pace learns by waiting, so it also happens once to each. A worker that computes, reads or
writes is left to the deadlines. So is rank 0's machine, since a new worker misses passes, and rank
0's log and export. See journal/sharded-losses.md.
"""

from collections.abc import Sequence

from samestep.core.messages.agents import Heartbeat, Trust

_WEAR = 0.998  # At each step.


class HungHolders:
    def __init__(self) -> None:
        self._patience, self._step = 1.0, -1  # As of the last replacement.
        self._agents: set[int] = set()  # Those that have had one, until the patience has worn off.

    def among(
        self, heard: Sequence[Heartbeat], step: int, late_steps: float, timeout_s: float
    ) -> list[Heartbeat]:
        """Those on which nothing moves though a body is at work, while most others wait."""
        patience = self._patience_at(step)
        busy = [each for each in heard if each.activity.busy]
        if step <= self._step or late_steps < patience or 2 * len(busy) > len(heard):
            return []
        if patience > 1 and any(each.machine.id in self._agents for each in busy):
            return []
        is_idle = all(each.activity.idle_s > patience * timeout_s for each in busy)
        return busy if is_idle and all(_is_in_body(each, step) for each in heard) else []

    def replaced(self, agents: set[int], step: int) -> None:
        patience = self._patience_at(step)
        self._agents = agents | self._agents if patience > 1 else agents
        self._patience, self._step = 2 * patience, step

    def _patience_at(self, step: int) -> float:
        return max(self._patience * _WEAR ** max(step - self._step, 0), 1.0)


def _is_in_body(heartbeat: Heartbeat, step: int) -> bool:
    """A pass may have work that no other rank does, and a new worker may compile for long."""
    activity = heartbeat.activity
    is_special = activity.unhurried or activity.exempt or activity.evaluating or activity.starting
    is_new = activity.busy and {*heartbeat.trust} != {Trust.TRUSTED}
    return heartbeat.step == step and not (is_special or is_new or heartbeat.loop.passing)
