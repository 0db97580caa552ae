"""How long a job that knows of no checkpoint waits for machines that cannot list theirs.

After ten time-outs such a machine counts as lost, if the job can do without it. That costs only
time: it is out until the next commit, and a replay ends once it has a later checkpoint to offer.
"""

from samestep.protocol.leader.term import Term

_TIMEOUTS = 10


class SilentDisks:
    def __init__(self, term: Term) -> None:
        self._term = term
        self._since: dict[int, float] = {}

    def note_wait(self) -> None:
        """Call whenever the job finds no state to start from."""
        now = self._term.port.now()
        for agent, heartbeat in self._term.roster.heartbeats.items():
            if heartbeat.process.disk_trouble:
                self._since.setdefault(agent, now)

    def review(self) -> None:
        """Call before the next view's machines are chosen."""
        roster, now = self._term.roster, self._term.port.now()
        limit_s = _TIMEOUTS * roster.policy.machine_timeout_s
        for agent, since in [*self._since.items()]:
            heartbeat = roster.heartbeats.get(agent)
            if heartbeat is None or not heartbeat.process.disk_trouble:
                del self._since[agent]
                roster.unstarted.discard(agent)
            elif now - since > limit_s:
                roster.unstarted.add(agent)
