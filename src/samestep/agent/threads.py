"""Threads for the big sums, so that the loop never waits for one. The kernels release the GIL.

Each piece of work gets a Python thread. A long fold is then shared with helpers, which stay in C.
"""

import threading
from asyncio import AbstractEventLoop
from collections import deque
from collections.abc import Callable
from queue import SimpleQueue

from samestep.agent.cores import CORES, confine
from samestep.core.arithmetic import help_fold

_MAX_THREADS = 16  # These use up the memory's bandwidth.
# On a large machine, few enough for each to be confined to its own cores.
_HELPERS = min(len(CORES), max(len(CORES) // 2, 8), _MAX_THREADS)

Work = Callable[[], int]
Then = Callable[[int], None]


class Threads:
    """Lighter than an executor's futures, which cost as much as a chunk's sum."""

    def __init__(self, loop: AbstractEventLoop) -> None:
        self._loop, self._most = loop, min(len(CORES), _MAX_THREADS)
        self._queue: SimpleQueue[tuple[Work, Then]] = SimpleQueue()
        self._finished: deque[tuple[Then, int | BaseException]] = deque()
        self._started = self._outstanding = 0
        self._called = False

    def submit(self, work: Work, then: Then) -> None:
        """`then` runs on the loop. By that time no thread refers to `work`, or to its memory."""
        if not self._started:
            for index in range(_HELPERS):
                threading.Thread(target=_help, args=[index], daemon=True).start()
        self._outstanding += 1
        if self._started < min(self._outstanding, self._most):
            threading.Thread(target=self._serve, args=[self._started], daemon=True).start()
            self._started += 1
        self._queue.put((work, then))

    def _serve(self, index: int) -> None:
        confine(0, index, self._most)
        while True:
            self._finished.append(_attempt(*self._queue.get()))
            if not self._called:
                self._called = True
                self._loop.call_soon_threadsafe(self._collect)

    def _collect(self) -> None:
        self._called = False
        while self._finished:
            then, outcome = self._finished.popleft()
            self._outstanding -= 1
            if isinstance(outcome, BaseException):
                raise outcome
            then(outcome)


def _help(index: int) -> None:
    confine(0, index, _HELPERS)
    help_fold()


def _attempt(work: Work, then: Then) -> tuple[Then, int | BaseException]:
    try:
        return then, work()
    except BaseException as error:
        return then, error
