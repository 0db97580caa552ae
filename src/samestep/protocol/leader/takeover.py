"""When a follower should take the lead because agents can reach it, but not the leader.

An agent calls on followers only while the leader does not answer it. The leader would see a silent
machine and wait for ever, and no election would come, since it still has its majority.
"""

from samestep.core.messages.agents import Heartbeat
from samestep.protocol.history import History

_GAP_HEARTBEATS = 3  # An agent that got an answer leaves the followers alone for longer than this.


class Takeover:
    def __init__(self, history: History, place: int) -> None:
        """Each `place` among the coordinators waits its own time, or two would stand at once."""
        self._history, self._timeouts = history, 2 + place / 2
        self._calls: dict[int, tuple[float, float]] = {}  # Each agent's first and latest.

    def hear(self, heartbeat: Heartbeat, now: float) -> bool:
        """Returns True once a machine that the job needs has called for two time-outs or more.

        By then a spare would have replaced it, so a new leader interrupts no step.
        """
        view, policy = self._history.view, heartbeat.policy
        if view and not self._history.halt and heartbeat.machine not in view.machines:
            return False
        oldest = now - _GAP_HEARTBEATS * policy.heartbeat_s
        first, latest = self._calls.get(heartbeat.machine.id, (now, now))
        first = first if latest >= oldest else now
        due = now - first > self._timeouts * policy.machine_timeout_s
        self._calls[heartbeat.machine.id] = now if due else first, now
        return due

    def forget(self, agent: int) -> None:
        self._calls.pop(agent, None)
