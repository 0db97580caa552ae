"""Tells a pool's machine when to give up on the set of coordinators that the shared folder names.

A wrong guess costs a replay and nothing else. But machines must not depose each other for ever, so
the patience doubles wherever the last guess may have come too soon.
"""

import secrets
import time
from collections import deque

from samestep.storage import pool_sets
from samestep.storage.pool_sets import Latest
from samestep.system.paths import Location

_VACANT_TIMEOUTS = 3  # By the folder alone, which may be slow. One, if no leader answers either.
_LOOKS_A_TIMEOUT = 4
_LONGEST_PAUSE_S = 2.5  # A newcomer waits for one look of a host with a seat.


class _Stranded:
    """Counts the machines that cannot reach a set. They may have only the folder in common."""

    def __init__(self, shared: Location) -> None:
        self._shared, self._name = shared, secrets.token_hex(8)
        # At each of the last looks.
        self._beats: deque[dict[str, bytes]] = deque(maxlen=2 * _LOOKS_A_TIMEOUT)

    def count(self) -> int:
        """Shows that this machine is one of them, and includes it."""
        pool_sets.show_stranded(self._shared, self._name)
        self._beats.append(beats := pool_sets.stranded(self._shared))
        return sum(
            name == self._name or any(old.get(name, beat) != beat for old in self._beats)
            for name, beat in beats.items()
        )

    def leave(self) -> None:
        if self._beats:
            self._beats.clear()
            pool_sets.remove_stranded(self._shared, self._name)


class Watch:
    """Counts only the time in which the folder could be read and written.

    So an outage deposes nobody. A set's claim is never removed, so a folder that lacks one which it
    has had is away too.
    """

    def __init__(self, shared: Location, timeout_s: float, *, least: int = 1) -> None:
        self.least, self._stranded = least, _Stranded(shared)
        self.every_s = min(timeout_s / _LOOKS_A_TIMEOUT, _LONGEST_PAUSE_S)
        self._limit_s = self._stranded_limit_s = _VACANT_TIMEOUTS * timeout_s
        self.shared, self.seen = shared, Latest(0, 0, None)
        self._still_s, self._stranded_s, self._looked_at = 0.0, 0.0, time.monotonic()

    @property
    def newcomers_pause_s(self) -> float:
        """It looks more often while the set lives, since its knock is about to be answered."""
        return self.every_s / (1 if self._still_s > self.every_s else 4)

    @property
    def is_vacant(self) -> bool:
        claimed, formed, sign = self.seen
        unfinished = max(claimed - formed - 1, 0)  # Their machines may only have needed longer.
        return (
            not claimed
            or self._still_s > self._limit_s * (1 << unfinished)
            or self._stranded_s > self._stranded_limit_s
            or bool(sign and sign.is_closed)
        )

    def look(self, *, is_led: bool = False, is_stranded: bool = False) -> None:
        """A machine `is_stranded` while it calls the set in vain. Blocks, and raises `DataError`.

        Against a set that shows itself, that counts only if it has too few machines to train, and
        while the stranded ones are enough. Otherwise a new set would end every worker in vain.
        """
        still_s, self._still_s = self._still_s, 0.0
        stranded_s, self._stranded_s = self._stranded_s, 0.0
        before, self.seen = self.seen, pool_sets.latest_since(self.shared, self.seen.claimed)
        passed_s = min(time.monotonic() - self._looked_at, 2 * self.every_s)
        is_doubted = not is_led and bool(self.seen.sign and self.seen.sign.is_short)
        if not is_doubted:
            self._stranded.leave()
        if self.seen.claimed != before.claimed:
            self._stranded_limit_s *= 2 if stranded_s > max(self._stranded_limit_s, still_s) else 1
        elif before.claimed and not is_led:
            if self.seen == before:
                pool_sets.require_writable(self.shared)
                self._still_s = still_s + passed_s * (_VACANT_TIMEOUTS if is_stranded else 1)
            if is_doubted and (not is_stranded or self._stranded.count() >= self.least):
                self._stranded_s = stranded_s + passed_s * is_stranded
        self._looked_at = time.monotonic()
