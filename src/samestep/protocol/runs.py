"""The job's runs, as its ledger records them. A run is open from its `Run` entry until a `Halt`.

A crash closes no run, not even that of every process. The first is open from the start, and gets
its entry just before its first view, so that an empty ledger stays free to take up any history.
Releases up to 0.4 wrote no such entry: there, the next view or halt shows that a run has begun.
"""

from samestep.core.entries import Entry, Halt, Run, Stop, View
from samestep.core.messages.agents import ExitOrder


class Runs:
    def __init__(self) -> None:
        self.number = 1  # Of the open run, or else of the last.
        self.is_open = True
        self.entry: Run | None = None  # That run's latest.
        self.has_begun = False  # Whether it has had a view.
        self.is_confirmed = False  # Whether a view's machines have all found that entry's token.
        self.is_stopping = False  # Whether it is open, and has a `Stop`.
        self.ends: dict[int, ExitOrder] = {}  # By number.

    @property
    def next(self) -> int:
        """The run that a new start belongs to."""
        return self.number + (not self.is_open)

    def apply(self, entry: Entry) -> None:
        if not self.is_open and isinstance(entry, Run | View | Halt):
            self.number, self.is_open, self.entry, self.has_begun = self.next, True, None, False
        match entry:
            case Run():
                self.number, self.entry, self.is_confirmed = entry.number, entry, False
            case View():
                self.has_begun = self.is_confirmed = True
            case Stop():
                self.is_stopping = True
            case Halt():
                self.ends[self.number] = ExitOrder(entry.code, entry.reason)
                self.is_open = self.is_stopping = False
