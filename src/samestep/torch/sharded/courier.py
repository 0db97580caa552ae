"""Contributes a slot's gradients on another thread, so that its backward pass need not wait."""

from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Self

LEAST_BYTES = 1 << 20  # Less is copied sooner than a thread wakes.
_MOST_BYTES = 96 << 20  # Of gradients that outlive their turn in the backward pass.


class Courier:
    """Its `with` ends when all the work has, and raises the first error."""

    def __enter__(self) -> Self:
        self._thread = ThreadPoolExecutor(1, "samestep-courier")
        self._pending: deque[tuple[Future[None], int]] = deque()
        return self

    def carry(self, work: Callable[[], None], size: int) -> None:
        """`work` keeps `size` bytes alive, which nothing may write to meanwhile."""
        self._pending.append((self._thread.submit(work), size))
        self._wait(_MOST_BYTES)

    def __exit__(self, kind: object, *_: object) -> None:
        self._thread.shutdown(cancel_futures=kind is not None)
        if kind is None:
            self._wait(0)

    def _wait(self, most: int) -> None:
        while sum(size for _, size in self._pending) > most:
            self._pending.popleft()[0].result()
