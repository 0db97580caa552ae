"""Busy polling between very short steps. With steps of ordinary length, every process sleeps.

A core that has slept takes some tens of microseconds to wake, and then runs on cold caches. A step
passes through five processes, so at a millisecond a step that is a quarter of its time.
"""

import os
import time
from asyncio import AbstractEventLoop
from functools import cache

# It must be well above the shortest step without polling, or polling could never begin.
SHORT_STEP_S = 0.01
# The least time between two looks at the machine's load. Each takes microseconds, during which a
# message would wait.
_LOOK_S = 0.0001


def _runnable_threads() -> int:
    """How many threads of the whole machine are running or waiting for a core, this one too."""
    return int(os.pread(_load_file(), 100, 0).split()[3].partition(b"/")[0])


@cache
def _load_file() -> int:
    return os.open("/proc/loadavg", os.O_RDONLY)


class PollingLimit:
    """Polling pays only while half of the cores are idle, so that no thread that wakes must wait.

    `agent` is the process whose cores the job shares, since a worker may be confined to fewer.
    """

    def __init__(self, agent: int = 0) -> None:
        self._cores = len(os.sched_getaffinity(agent))
        self._look_at, self._has_room = 0.0, False

    def may_poll(self, until: float) -> bool:
        now = time.monotonic()
        if self._look_at < now < until:
            runnable = _runnable_threads()
            self._has_room = 2 * runnable <= self._cores
            # If threads queue for cores at any point of a step, polling at others slows it too.
            self._look_at = now + (SHORT_STEP_S if runnable > self._cores else _LOOK_S)
        return self._has_room and now < until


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
