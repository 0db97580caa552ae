"""`state.log_history`, for a new process.

The losses and the scheduled evaluations are alike on all ranks, so the job's state has them. What
else a program logs may be one rank's, or a timing. Once there is any, the whole list is carried.
"""

import json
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

    def note(self, entries: list[Entry], before: int) -> None:
        """Call after each pass, with the number of entries that there were before it."""
        known = self._expected if self.carried is None else self.carried
        first = max(before - 1, 0) if before <= len(entries) else 0
        if (lines := list(map(_untimed, entries[first:]))) != known[first:]:
            self.carried = known[:first] + lines


def as_json(value: Any) -> str:
    """What JSON cannot hold, such as a picture for a logger, becomes null."""
    return json.dumps(value, default=lambda x: x.tolist() if hasattr(x, "tolist") else None)


def _untimed(entry: Entry) -> str:
    return as_json({x: entry[x] for x in sorted(entry, key=str) if not str(x).endswith(_TIMINGS)})
