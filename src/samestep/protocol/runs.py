"""The job's runs, as its ledger records them. A run is open from its `Run` entry until a `Halt`.

A crash closes no run, not even that of every process. The first is open from the start, and gets
its entry just before its first view, so that an empty ledger stays free to take up any history.
Releases up to 0.4 wrote no such entry: there, the next view or halt shows that a run has begun.
"""

from samestep.core.entries import Commit, Entry, Halt, Run, Stop, View
from samestep.core.messages.agents import ExitOrder
from samestep.protocol.time_use import TimeUse


class Runs:
    def __init__(self) -> None:
        self.number = 1  # Of the open run, or else of the last.
        self.is_open = True
        self.entry: Run | None = None  # That run's latest.
        self.has_begun = False  # Whether it has had a view.
        self.is_confirmed = False  # Whether a view's machines have all found that entry's token.
        self.is_stopping = False  # Whether it is open, and has a `Stop`.
        # Whether it is a pool's, and has committed a step. Its program and its shared folder have
        # then been seen to work, so it waits out whatever says otherwise.
        self.is_proven_pool = False
        self._is_pool = False
        self.time_use = TimeUse()  # Of the open run, or else of the last.
        self.ends: dict[int, ExitOrder] = {}  # By number.

    @property
    def next(self) -> int:
        """The run that a new start belongs to."""
        return self.number + (not self.is_open)

    @property
    def outlasts_store(self) -> bool:
        """Whether saving is tried for ever. Whoever has given `samestep stop` wants an answer."""
        return self.is_proven_pool and not self.is_stopping

    def apply(self, entry: Entry) -> None:
        if not self.is_open and isinstance(entry, Run | View | Halt):
            self.number, self.is_open, self.entry, self.has_begun = self.next, True, None, False
            self.time_use = TimeUse()
        if isinstance(entry, View | Commit):
            self.time_use.note(entry)
        match entry:
            case Run():
                self.number, self.entry, self.is_confirmed = entry.number, entry, False
            case View():
                self.has_begun = self.is_confirmed = True
                self._is_pool = entry.policy is not None and entry.policy.pool
                self.is_proven_pool &= self._is_pool
            case Commit():
                self.is_proven_pool = self._is_pool
            case Stop():
                self.is_stopping = True
            case Halt():
                self.ends[self.number] = ExitOrder(entry.code, entry.reason, entry.cause)
                self.is_open = self.is_stopping = self.is_proven_pool = False
