"""Contributes a slot's gradients on another thread, so that its backward pass need not wait."""

from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Self

LEAST_BYTES = 1 << 20  # Less is copied sooner than a thread wakes.
_MOST_BYTES = 96 << 20  # Of gradients that outlive their turn, beside the largest of them.


class Courier:
    """Its `with` ends when all the work has, and raises the first error."""

    def __enter__(self) -> Self:
        self._thread = ThreadPoolExecutor(1, "samestep-courier")
        self._pending: deque[tuple[Future[None], int]] = deque()
        return self

    def carry(self, work: Callable[[], None], size: int) -> None:
        """`work` keeps `size` bytes alive, which nothing may write to meanwhile."""
        self._pending.append((self._thread.submit(work), size))
        while sum(sizes := [size for _, size in self._pending]) - max(sizes) > _MOST_BYTES:
            self._pending.popleft()[0].result()

    def __exit__(self, kind: object, *_: object) -> None:
        self._thread.shutdown(cancel_futures=kind is not None)
        for future, _size in self._pending if kind is None else ():
            future.result()
