"""How much of a run's time has gone to steps that were committed for the first time.

The rest went to starts, waits, retries and replays. It is worked out from the entries' dates.
"""

from samestep.core.entries import Commit, View


class TimeUse:
    def __init__(self) -> None:
        self.first_time_s = self._spent_s = 0.0
        self._last_at: float | None = None
        self._step_s: float | None = None  # Of the last commit that followed another.
        self._is_unbroken = False

    def spent_s(self, date: float | None = None) -> float:
        """From the run's first view to its last view or commit, or to `date`."""
        if date is None or self._last_at is None:
            return self._spent_s
        return self._spent_s + max(date - self._last_at, 0.0)

    def note(self, entry: View | Commit) -> None:
        """After a new view, a step counts for no longer than the one before it took."""
        gap_s = 0.0 if self._last_at is None else max(entry.time - self._last_at, 0.0)
        self._last_at, self._spent_s = entry.time, self._spent_s + gap_s
        if isinstance(entry, Commit):
            self._step_s = gap_s if self._is_unbroken else self._step_s
            timing = entry.timing
            timed_s = (timing.read_us + timing.compute_us + timing.reduce_us) / 1e6
            self.first_time_s += min(gap_s, timed_s if self._step_s is None else self._step_s)
        self._is_unbroken = isinstance(entry, Commit)
