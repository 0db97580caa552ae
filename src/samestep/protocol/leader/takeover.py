"""When a follower should take the lead because agents can reach it, but not the leader.

An agent sends heartbeats to the followers only while the leader does not answer it. The leader
would see a silent machine and wait for ever, and no election would come, since the leader still has
its majority.
"""

from samestep.core.messages.agents import Heartbeat
from samestep.protocol.history import History

# A gap of more heartbeats than this means that the leader has answered the agent in between.
_GAP_HEARTBEATS = 3


class Takeover:
    def __init__(self, history: History, place: int) -> None:
        """`place` is this coordinator's index among all of them.

        Each waits for a different time, so that two do not start an election at once.
        """
        self._history, self._timeouts = history, 2 + place / 2
        # When each agent's first and latest heartbeats came.
        self._calls: dict[int, tuple[float, float]] = {}

    def hear(self, heartbeat: Heartbeat, now: float) -> bool:
        """Returns True once a needed machine has been sending its heartbeats here for too long.

        That is two time-outs or more. By then a spare would have replaced it if there were one, so
        a new leader interrupts no step.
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
