"""Contributes a run's gradients on another thread, so that its passes need not wait.

What is left when a backward pass ends is added during the next forward pass. See journal/arena.md.
"""

import threading
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import AbstractContextManager, nullcontext
from typing import Self

LEAST_BYTES = 1 << 20  # Less is copied sooner than a thread wakes.


class Courier:
    """Its `with` ends when all the work has, and raises the first error.

    Gradients of `most` bytes may outlive their turn, beside the largest of them. Callers wait for
    it within `awaiting()`.
    """

    def __init__(
        self, most: int, awaiting: Callable[[], AbstractContextManager[None]] = nullcontext
    ) -> None:
        self._awaiting = awaiting
        self._most, self._thread = most, ThreadPoolExecutor(1, "samestep-courier")
        self._pending: deque[tuple[Future[None], int]] = deque()
        self._may_go, self._has_ended = threading.Event(), False
        self._may_go.set()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, *_: object) -> None:
        try:
            if kind is None:
                self.finish()
        finally:
            self._has_ended = True
            self.resume()
            self._thread.shutdown(cancel_futures=True)

    def carry(self, tasks: Iterable[Callable[[], None]], size: int) -> None:
        """The `tasks` keep `size` bytes alive, which nothing may write to meanwhile."""
        while self._pending and self._pending[0][0].done():
            self._await_oldest()
        self._pending.append((self._thread.submit(self._work, iter(tasks)), size))
        while sum(sizes := [size for _, size in self._pending]) - max(sizes) > self._most:
            self._await_oldest()

    @property
    def is_idle(self) -> bool:
        return not self._pending or self._pending[-1][0].done()

    def pause(self) -> None:
        """It begins no further task, so that the caller gets the locks which those take."""
        self._may_go.clear()

    def resume(self) -> None:
        self._may_go.set()

    def await_work(self) -> None:
        """Any thread may call this. Errors are left for `finish`."""
        self.resume()
        with self._awaiting():
            wait([future for future, _ in self._pending.copy()])

    def finish(self) -> None:
        self.resume()
        while self._pending:
            self._await_oldest()

    def _await_oldest(self) -> None:
        with self._awaiting():
            self._pending.popleft()[0].result()

    def _work(self, tasks: Iterable[Callable[[], None]]) -> None:
        for task in tasks:
            if self._may_go.wait() and not self._has_ended:
                task()
