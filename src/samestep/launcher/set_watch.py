"""Tells a pool's machine when to give up on the set of coordinators that the shared folder names.

A wrong guess costs a replay and nothing else. But machines must not depose each other for ever, so
the patience doubles wherever the last guess may have come too soon. And all of them share one
store, so each looks less often the more they are.
"""

import random
import secrets
import time
from collections import deque

from samestep.storage import pool_sets
from samestep.storage.pool_sets import Latest
from samestep.system.paths import Location

_VACANT_TIMEOUTS = 3  # By the folder alone, which may be slow. One, if no leader answers either.
_LOOKS_A_TIMEOUT = 4
_LONGEST_PAUSE_S = 2.5  # A newcomer waits for one look of a host with a seat.
_CROWD = 128  # However many wait, together they look as often as so many hosts with seats would.
_LARGEST_CROWD = 1024  # A pool's most may be far above what it ever has.
_SPARED_TIMEOUTS = 30  # A leader that answers, and never shows itself, has lost the folder.
_jitter = random.SystemRandom().uniform


class _Stranded:
    """Counts the machines that cannot reach a set. They may have only the folder in common."""

    def __init__(self, shared: Location) -> None:
        self._shared, self._name = shared, secrets.token_hex(8)
        # At each of the last looks.
        self._beats: deque[dict[str, bytes]] = deque(maxlen=2 * _LOOKS_A_TIMEOUT)

    def are_at_least(self, least: int) -> bool:
        """Shows that this machine is one of them, and includes it."""
        pool_sets.show_stranded(self._shared, self._name)
        self._beats.append(beats := pool_sets.stranded(self._shared, least))
        return least <= sum(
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

    def __init__(
        self, shared: Location, timeout_s: float, *, least: int = 1, most: int = 1
    ) -> None:
        self.least, self._most, self._stranded = least, most, _Stranded(shared)
        self._timeout_s = timeout_s
        self.every_s = min(timeout_s / _LOOKS_A_TIMEOUT, _LONGEST_PAUSE_S)
        self._limit_s = self._stranded_limit_s = _VACANT_TIMEOUTS * timeout_s
        self.shared, self.seen = shared, Latest(0, 0, None)
        self._still_s, self._stranded_s, self._looked_at = 0.0, 0.0, time.monotonic()
        self._pause_s = self._spared_s = 0.0
        self._probed_s = 0.0  # How long the set had been still at the last probe.
        self._was_stranded = self._is_unwritable = False

    def first_pause_s(self) -> float:
        """Spreads the machines of a wide pool, which may all have started at once."""
        return _jitter(0, max(self._crowds_s(self.least) - self.every_s / 4, 0))

    def newcomers_pause_s(self, looks: int) -> float:
        """It looks more often while the set lives, since its knock is about to be answered.

        It takes the crowd for the pool's least at first, and for twice as many at each look.
        """
        alone_s = self.every_s / (1 if self._still_s > self.every_s else 4)
        crowd = max(self.least, _CROWD // 8) << min(looks, 16)
        return self._pause_among(min(crowd, self._most), alone_s)

    def members_pause_s(self, machines: int) -> float:
        """For a host with no seat, in a pool that was last seen to have so many."""
        return self._pause_among(max(machines, self.least), self.every_s)

    def _pause_among(self, crowd: int, alone_s: float) -> float:
        crowds_s = self._crowds_s(crowd)
        self._pause_s = crowds_s * _jitter(0.75, 1.25) if crowds_s > alone_s else alone_s
        return self._pause_s

    def _crowds_s(self, crowd: int) -> float:
        return self.every_s * min(crowd, _LARGEST_CROWD) / _CROWD

    @property
    def is_in_doubt(self) -> bool:
        """Whether the set is late in showing itself, and an answer of its leader would count."""
        is_late = self._still_s > self._timeout_s / 2
        return is_late and self._spared_s < _SPARED_TIMEOUTS * self._timeout_s

    def spare(self) -> None:
        """Call if the leader has answered a machine that is not yet in its set."""
        self._spared_s, self._still_s = self._spared_s + self._still_s, 0.0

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
        was_stranded, self._was_stranded = self._was_stranded, is_stranded and not is_led
        pause_s, self._pause_s = max(self._pause_s, self.every_s), 0.0
        before, self.seen = self.seen, pool_sets.latest_since(self.shared, self.seen.claimed)
        passed_s = time.monotonic() - self._looked_at
        if self.seen != before or passed_s > pause_s + self.every_s:  # The store may be slow.
            self._spared_s = 0.0
        passed_s = min(passed_s, pause_s + self.every_s)
        is_doubted = not is_led and bool(self.seen.sign and self.seen.sign.is_short)
        if not is_doubted:
            self._stranded.leave()
        if self.seen.claimed != before.claimed:
            self._stranded_limit_s *= 2 if stranded_s > max(self._stranded_limit_s, still_s) else 1
        elif before.claimed and not is_led:
            if self.seen == before:
                more_s = passed_s * (_VACANT_TIMEOUTS if is_stranded else 1)
                self._probe(still_s, still_s + more_s)
                self._still_s = still_s + more_s
            if is_doubted and not (is_stranded and was_stranded):  # Its call may be under way.
                self._stranded_s = stranded_s
            elif is_doubted and self._stranded.are_at_least(self.least):
                self._stranded_s = stranded_s + passed_s
        self._looked_at = time.monotonic()

    def _probe(self, before_s: float, still_s: float) -> None:
        """Once in each time-out of stillness, before a verdict, and again after a failure."""
        self._probed_s = min(self._probed_s, before_s)
        is_due = before_s >= self._probed_s + self._timeout_s or still_s > self._limit_s
        if is_due or self._is_unwritable:
            self._is_unwritable = True
            pool_sets.require_writable(self.shared)
            self._is_unwritable, self._probed_s = False, before_s
