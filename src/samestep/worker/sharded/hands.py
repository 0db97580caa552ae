"""Works on several pieces at once, and reports on them in order, on the calling thread.

The threads last for one `with`, so the program never meets them. Like any new thread, they flush
denormals to zero if their maker does. See journal/tail-on-all-cores.md.
"""

import os
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Self

from samestep.system import kept

Report = Callable[[], None]

_MOST = 8  # More would only wait for memory, and each keeps room for a piece.
_LEAST_ELEMENTS = 1 << 18  # The time of a smaller piece goes mostly to Python, which has one lock.


def count_for(longest: int, workers: int, *, is_crowded: bool) -> int:
    """For pieces of so many elements, on a machine with so many workers.

    Machines that are crowded on one host all update at once, and more threads only slow them.
    """
    cores = min(len(os.sched_getaffinity(0)), (os.cpu_count() or 1) // workers, _MOST)
    return max(cores, 1) if longest >= _LEAST_ELEMENTS and not is_crowded else 1


class Hands:
    def __init__(self, count: int) -> None:
        self._count = count
        # The gradients' pages are idle by now, and `malloc` would keep more for each thread.
        self._threads = ThreadPoolExecutor(count, "samestep-hand", kept.serve_thread)
        self._jobs: deque[Future[Report]] = deque()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._threads.shutdown(cancel_futures=True)

    @property
    def are_busy(self) -> bool:
        return bool(self._jobs)

    def give(self, work: Callable[[], Report]) -> None:
        """Returns once there is room for more work. With one hand, that is when this is done."""
        if self._count == 1:
            return work()()
        self._jobs.append(self._threads.submit(work))
        self.report(None if len(self._jobs) >= 2 * self._count else 0)

    def report(self, timeout_s: float | None) -> None:
        """Waits so long for the oldest work. Makes the reports that are due, or raises an error."""
        wait([self._jobs[0]], timeout_s)
        while self._jobs and self._jobs[0].done():
            self._jobs.popleft().result()()

    def finish(self) -> None:
        while self._jobs:
            self.report(None)
