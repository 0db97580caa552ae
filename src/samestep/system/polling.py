"""Busy polling between very short steps. With steps of ordinary length, every process sleeps.

A core that has slept takes some tens of microseconds to wake, and then runs on cold caches. A step
passes through five processes, so at a millisecond a step that is a quarter of its time.
"""

import os
import time
from asyncio import AbstractEventLoop
from resource import RUSAGE_THREAD, getrusage

# It must be well above the shortest step without polling, or polling could never begin.
SHORT_STEP_S = 0.01
# The least time between two offers of the core to other threads. Each takes microseconds, during
# which a message would wait.
_OFFER_S = 0.0001
# The pause after another thread has taken the core. Once means little, since the kernel's own
# threads come by, so the pause grows only while that keeps happening.
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.002, 2.0
_FORGETTING = 0.95  # With each offer that nobody takes.


class PollingLimit:
    """Polling pays only on a core that nobody else wants."""

    def __init__(self) -> None:
        self._offered_at = self._crowded_until = 0.0
        self._pause_s = _FIRST_PAUSE_S

    def may_poll(self, until: float) -> bool:
        """Now and then offers the core to others. If one takes it, says no for a while."""
        now = time.monotonic()
        if self._crowded_until < now < until and now - self._offered_at > _OFFER_S:
            self._offered_at, switches = now, getrusage(RUSAGE_THREAD).ru_nivcsw
            os.sched_yield()
            if getrusage(RUSAGE_THREAD).ru_nivcsw != switches:
                self._crowded_until = now + self._pause_s
                self._pause_s = min(self._pause_s * 7, _LONGEST_PAUSE_S)
            else:
                self._pause_s = max(self._pause_s * _FORGETTING, _FIRST_PAUSE_S)
        return self._crowded_until < now < until


class BusyPoll:
    """Keeps an event loop polling, for one short step's time at most."""

    def __init__(self, loop: AbstractEventLoop) -> None:
        self._loop, self._limit = loop, PollingLimit()
        self._step_at = self._until = 0.0
        self._polling = False

    def step_passed(self) -> None:
        """If this step was short, the loop polls for the next one and does not sleep."""
        last, self._step_at = self._step_at, time.monotonic()
        if self._step_at - last < SHORT_STEP_S:
            self._until = self._step_at + SHORT_STEP_S
            if not self._polling:
                self._polling = True
                self._loop.call_soon(self._poll)

    def rest(self) -> None:
        """Call when another thread has work, since polling would keep the GIL from it."""
        self._until = 0.0

    def _poll(self) -> None:
        self._polling = self._limit.may_poll(self._until)
        if self._polling:
            self._loop.call_soon(self._poll)  # A loop with a callback due does not sleep.
