"""Each step's scalar results and metrics, as the ledger has them.

A step's results are in its commit. What its pass left in `step.metrics` is in the next commit, or
in a checkpoint or a trial before that. Only a follower's metrics and a fork's come later, and
those that replace a wrong state's.

A metric that only repeats the result of its name shares that name. Where the two differ, the
name is the metric's, and the result is numbered. A table then numbers it in every row.
"""

from bisect import bisect_left
from collections.abc import Callable, Container
from typing import NamedTuple

from samestep.core.entries import (
    Checkpoint,
    Commit,
    Delivered,
    Entry,
    Fork,
    Relogged,
    StateSource,
    Trial,
    View,
)
from samestep.core.messages.metrics import Row
from samestep.protocol.commit_index import CommitIndex, distinct
from samestep.protocol.tally import largest

Rows = dict[int, Row]
"""By step."""


def _differing(results: Row, metrics: Row) -> list[str]:
    both = results.keys() & metrics.keys()
    # NaN does not equal itself.
    return [x for x in both if results[x] != metrics[x] and repr(results[x]) != repr(metrics[x])]


class RowBuilder:
    """Takes entries in the ledger's order, from some commit on. `keys` are that commit's."""

    def __init__(self, keys: tuple[str, ...] = ()) -> None:
        self._keys = keys
        self._results: Rows = {}
        self._metrics: Rows = {}
        self._cursor = self._restored_at = 0
        self._delivered = 0  # A resume runs a run's last pass again, after its row was delivered.

    @property
    def rows(self) -> Rows:
        added = self._metrics
        return {at: row | added[at] if at in added else row for at, row in self._results.items()}

    @property
    def table(self) -> Rows:
        parted = {
            x
            for at, row in self._metrics.items()
            for x in _differing(self._results.get(at, {}), row)
        }
        return {step: self.row(step, parted) for step in self._results}

    def row(self, step: int, parted: Container[str]) -> Row:
        """`parted` has the names that are a metric's even if this step does not show that."""
        results, metrics = self._results[step], self._metrics.get(step, {})
        differing = _differing(results, metrics)
        if taken := [name for name in results if name in parted or name in differing]:
            numbered = distinct([*(results | metrics), *taken])[-len(taken) :]
            names = dict(zip(taken, numbered, strict=True))
            results = {names.get(name, name): value for name, value in results.items()}
        return results | metrics if metrics else results

    def add(self, entry: Entry) -> None:
        if isinstance(entry, Commit):
            keys = self._keys = self._keys if entry.keys is None else distinct(entry.keys)
            self._results[entry.step] = {keys[at]: value for at, value in entry.scalars.items()}
            self._cursor = entry.step + 1
        elif isinstance(entry, View) and entry.source is not StateSource.LIVE:
            self._restored_at = self._cursor
        elif isinstance(entry, Delivered):
            self._delivered = entry.step
        self.add_metrics(entry, self._restored_at)

    def add_metrics(self, entry: Entry, restored_at: int) -> None:
        """A pass below `restored_at` has run again, and only adds names that are missing."""
        # The pass before a trial counts as done, so a replay may leave its metrics out.
        entry = entry.commit if isinstance(entry, Trial) else entry
        if isinstance(entry, Commit | Checkpoint):
            for step, new in (entry.step - 1, entry.metrics), *entry.late_metrics.items():
                if new and step in self._results and step >= self._delivered:
                    old = self._metrics.get(step, {})
                    self._metrics[step] = largest(old, new) | (old if step < restored_at else {})
        elif isinstance(entry, Fork):
            for step, new in entry.metrics.items():
                self._metrics[step] = self._metrics.get(step, {}) | new
        elif isinstance(entry, Relogged):
            self._metrics[entry.step] = entry.metrics


class _Late(NamedTuple):
    place: int  # The entry's index in the ledger.
    first: int  # The earliest step for which it has metrics.
    restored_at: int


class RowIndex:
    """Finds some steps' rows without reading the whole ledger. It is a part of the `History`."""

    def __init__(self, commits: CommitIndex) -> None:
        self._commits = commits
        self._late: list[_Late] = []
        self._length = self._cursor = 0

    def add(self, index: int, entry: Entry, restored_at: int) -> None:
        self._length = index + 1
        self._cursor += isinstance(entry, Commit)
        match entry.commit if isinstance(entry, Trial) else entry:
            case Commit(late_metrics=late) | Checkpoint(late_metrics=late) | Fork(metrics=late):
                if late:
                    self._late.append(_Late(index, min(late), restored_at))
            case Relogged(step=step):
                self._late.append(_Late(index, step, restored_at))

    def rows(self, steps: range, read: Callable[[int], Entry]) -> tuple[Row, ...]:
        """The rows of these committed steps. `read` gives the ledger's entry at an index."""
        assert 0 <= steps.start < steps.stop <= self._cursor
        commits = self._commits
        builder = RowBuilder(commits.keys_at(steps.start, read))
        end = commits.index_of(steps.stop) + 1 if steps.stop < self._cursor else self._length
        for index in range(commits.index_of(steps.start), end):
            builder.add(read(index))
        for late in self._late[bisect_left(self._late, end, key=lambda each: each.place) :]:
            if late.first < steps.stop:
                builder.add_metrics(read(late.place), late.restored_at)
        return tuple(builder.row(step, ()) for step in steps)
