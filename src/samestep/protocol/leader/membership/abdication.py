"""When a pool's leader gives up the lead, since its history does not reach the shared folder.

A pool waits for that folder without limit, and a leader cannot tell its own bad mount from an
outage of the store. So the coordinators try in turn. Any election is safe, and costs a roll call.
Each try doubles this coordinator's next, so a store that is slow or away causes ever fewer.
"""

from math import inf

_PATIENCE_S = 30.0
_KEPT = 0.9  # Of a longer patience, at each save. One quick save may be an earlier leader's work.
_RELUCTANT_TURNS = 4  # It lets the others stand first for so many of its next turn's length.


class Abdication:
    def __init__(self) -> None:
        self._patience_s = _PATIENCE_S
        self._saved = 0
        self._stuck_since: float | None = None
        self._yielded_at = -inf

    def is_due(self, saved: int, now: float, *, is_behind: bool) -> bool:
        """Call at each tick. `saved` is how many entries the folder is known to hold."""
        if saved > self._saved > 0 and self._stuck_since is not None:
            took_s = now - self._stuck_since
            self._patience_s = max(_PATIENCE_S, 2 * took_s, _KEPT * self._patience_s)
        if not is_behind or saved != self._saved or self._stuck_since is None:
            self._saved, self._stuck_since = saved, now if is_behind else None
            return False
        if now - self._stuck_since <= self._patience_s:
            return False
        self._patience_s, self._stuck_since, self._yielded_at = 2 * self._patience_s, None, now
        return True

    def is_reluctant(self, now: float) -> bool:
        return now - self._yielded_at < _RELUCTANT_TURNS * self._patience_s
