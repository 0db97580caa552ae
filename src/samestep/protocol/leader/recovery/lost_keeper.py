"""How long a pool that has its least waits for a machine to take a rank that has data of its own.

A halt needs somebody to resume the job, and the longer it has run, the less likely anybody is near.
So it waits for as long as its steps have taken, within two bounds. More workers begin that anew.
"""

from samestep.core.errors import Cause, Exit
from samestep.protocol.halt import MustHalt
from samestep.protocol.leader.membership.shortage import Shortage
from samestep.protocol.leader.term import Term

_LEAST_TIMEOUTS = 10
_MOST_S = 3600.0


class KeeperWait:
    def __init__(self, term: Term) -> None:
        self._term, self._most_workers, self._began_at = term, 0, term.port.now()

    def review(self, reason: str) -> None:
        """Takes the reason why the job lacks machines, if it does. Raises `MustHalt`."""
        roster, now = self._term.roster, self._term.port.now()
        lacks_keeper = isinstance(reason, Shortage) and reason.cause is Cause.LACKS_KEEPER
        is_waiting = roster.policy.pool and lacks_keeper
        workers = sum(x.machine.workers for x in roster.heartbeats.values()) if is_waiting else 0
        if workers > self._most_workers or not is_waiting:
            self._most_workers, self._began_at = workers, now
        least_s = _LEAST_TIMEOUTS * roster.policy.machine_timeout_s
        patience_s = max(least_s, min(self._term.history.run_s, _MOST_S))
        if now - self._began_at > patience_s and not self._term.stop_requested:
            raise MustHalt(
                Exit.USAGE,
                f"the pool has waited {patience_s:.0f} s for {reason}. Nothing is lost. Resume it "
                "with more machines, or keep that data in `state` or on rank 0",
            )
