"""`state.log_history`, for a new process.

The losses and the scheduled evaluations are alike on all ranks, so the job's state has them. What
else a program logs may be one rank's, or a timing. Once there is any, the whole list is carried.

Between passes the list holds no timings, or a callback that keeps it would carry each rank's own.
"""

import json
from collections.abc import Iterable
from contextlib import suppress
from itertools import compress, count
from operator import is_, is_not, ne, or_
from typing import Any

import numpy as np
from numpy.typing import NDArray

Entry = dict[str, Any]

_TIMINGS = "_runtime", "_per_second", "_model_preparation_time"


class History:
    def __init__(self) -> None:
        # Lines of JSON. As a list it would be walked at every step.
        self.agreed: NDArray[np.uint8] = np.zeros(0, np.uint8)
        self.carried: list[str] | None = None
        self._early: list[Entry] = []
        self._expected: list[str] = []
        # For each entry that the last pass left: itself, a copy, its line, and it without timings.
        self._entries: list[Entry] = []
        self._copies: list[Entry | None] = []
        self._lines: list[str] = []
        self._stand_ins: list[Entry] = []

    def begin(self, entries: list[Entry]) -> None:
        """These came before the first step, so each process logs them itself."""
        self._early, self._expected = list(entries), list(map(_untimed, entries))

    def remember(self, entry: Entry) -> None:
        line = np.frombuffer(f"{json.dumps(entry)}\n".encode(), np.uint8)
        self.agreed = np.concatenate([self.agreed, line])
        self._expected.append(_untimed(entry))

    def load(self, agreed: NDArray[np.uint8]) -> list[Entry]:
        entries = self._early + list(map(json.loads, agreed.tobytes().splitlines()))
        self.agreed, self._expected = agreed, list(map(_untimed, entries))
        return entries

    def end_pass(self, entries: list[Entry]) -> None:
        for at in self._changed(entries):
            entry, place = entries[at], slice(at, at + 1)
            untimed = {x: value for x, value in entry.items() if not _is_timing(x)}
            is_flat = not any(isinstance(each, dict | list) for each in entry.values())
            self._copies[place] = [dict(entry) if is_flat else None]
            self._lines[place] = [_untimed(entry)]
            self._stand_ins[place] = [untimed if len(untimed) < len(entry) else entry]
        for each in self._copies, self._lines, self._stand_ins:
            del each[len(entries) :]
        known = self._expected if self.carried is None else self.carried
        if self._lines != known:
            self.carried = self._lines[:]
        self._entries, entries[:] = entries[:], self._stand_ins

    def with_timings(self, entries: list[Entry]) -> list[Entry]:
        """Those that a restore has replaced have none."""
        if len(entries) < len(self._stand_ins) or not all(map(is_, entries, self._stand_ins)):
            return entries[:]
        return self._entries + entries[len(self._entries) :]

    def _changed(self, entries: list[Entry]) -> Iterable[int]:
        """The places that may have changed. It runs no Python code for the others."""
        differ = map(or_, map(is_not, entries, self._entries), map(ne, entries, self._copies))
        with suppress(ValueError, RuntimeError):  # An array has replaced a value.
            return [*compress(count(), differ), *range(len(self._entries), len(entries))]
        return range(len(entries))


def as_json(value: Any) -> str:
    """What JSON cannot hold, such as a picture for a logger, becomes null."""
    return json.dumps(value, default=lambda x: x.tolist() if hasattr(x, "tolist") else None)


def _untimed(entry: Entry) -> str:
    return as_json({x: entry[x] for x in sorted(entry, key=str) if not _is_timing(x)})


def _is_timing(name: Any) -> bool:
    return str(name).endswith(_TIMINGS)
