"""All the shared memory of a machine's sharded steps: partial sums, sums and differences.

Only the agent allocates, and workers borrow. So what a worker has added up in one moment holds
another machine's sum in the next, and a steady step takes no fresh page. The arena never refuses,
since the protocol keeps each use within the budget. See journal/arena.md.
"""

import mmap
import threading
from asyncio import AbstractEventLoop
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

import numpy as np

from samestep.core.shards.extents import Extent, Extents
from samestep.transport.memory import (
    HUGE_PAGE_BYTES,
    MIN_SHARED_BYTES,
    Bytes,
    Lease,
    Region,
    lasting_region,
)

_SLAB_BYTES = 64 << 20  # Unless one extent is larger. A small arena has smaller slabs.
_PREPARERS = 3  # A virtual machine may get only 0.4 GB/s of fresh pages on each thread.


class Arena:
    """An array goes back to it with the last view, in any process. See `ports.Arena`."""

    def __init__(self, loop: AbstractEventLoop) -> None:
        self._loop, self._extents = loop, Extents()
        self._slabs: dict[int, Region] = {}
        self._returned: deque[Extent] = deque()  # It is filled from any thread, without the lock.
        self._limit: int | None = None
        self._excess = 0  # The bytes to give up as soon as they are idle.
        self._coming = 0  # The bytes of the slabs that are being made.
        self._expected, self._largest, self._preparers = 0, 0, 0  # See `prepare`.
        self._lock, self._growing = threading.Lock(), threading.Lock()

    @property
    def size(self) -> int:
        return self._extents.total

    def take(self, size: int) -> Bytes:
        if (found := self._find(size)) is not None:
            return found
        with self._growing:
            while (found := self._find(size)) is None:
                with self._lock:
                    slab = self._begin_slab(size)
                self._make_slab(slab)
        return found

    def order(self, sizes: Sequence[int], then: Callable[[list[Bytes]], None]) -> None:
        found: list[Bytes] = []
        while len(found) < len(sizes) and (array := self._find(sizes[len(found)])) is not None:
            found.append(array)
        if lacking := sizes[len(found) :]:  # Fresh pages can take longer than a heartbeat.
            made = self._loop.run_in_executor(None, lambda: list(map(self.take, lacking)))
            made.add_done_callback(lambda done: then(found + done.result()))
        else:
            then(found)

    def prepare(self, size: int, largest: int) -> None:
        with self._lock:
            self._expected, self._largest = size * (largest >= MIN_SHARED_BYTES), largest
            while self._preparers < _PREPARERS and self._is_short:
                self._preparers += 1
                threading.Thread(target=self._prepare, name="samestep-arena", daemon=True).start()

    def resize(self, limit: int) -> None:
        self._limit = limit
        self.make_room(0)

    def make_room(self, size: int) -> None:
        """So many bytes are about to be used elsewhere. Any thread may call this."""
        with self._lock:
            if self._limit is not None:
                self._excess = max(self._excess, self.size + self._coming + size - self._limit)
                self._expected = min(self._expected, self._limit - size)
            self._collect()

    def _find(self, size: int) -> Bytes | None:
        if size < MIN_SHARED_BYTES:
            return np.empty(size, np.uint8)
        with self._lock:
            self._collect()
            if (extent := self._extents.take(_rounded(size, mmap.PAGESIZE))) is None:
                return None
            slab = self._slabs[extent.slab]
        return slab.lend(size, Lease(partial(self._returned.append, extent)), start=extent.start)

    @property
    def _is_short(self) -> bool:
        """Whether another whole slab is expected to be needed."""
        if not self._expected:
            return False
        size = self.size + self._coming + self._slab_for(self._largest)
        return size <= min(self._expected, self._limit or 0)

    def _prepare(self) -> None:
        while True:
            with self._lock:
                if not self._is_short:
                    self._preparers -= 1
                    return
                slab = self._begin_slab(self._largest)
            with suppress(MemoryError):  # If a step does need it, that fails in its turn.
                self._make_slab(slab)

    def _slab_for(self, size: int) -> int:
        size = _rounded(size, mmap.PAGESIZE)
        count = max(min(max(self.size // 8, 4 * size), _SLAB_BYTES) // size, 1)
        return _rounded(count * size, HUGE_PAGE_BYTES)

    def _begin_slab(self, extent: int) -> int:
        """Returns its size. Slabs that are idle now are too small, and must not add to the peak."""
        size, self._excess = self._slab_for(extent), 0
        self._coming += size
        while self._limit is not None and self.size + self._coming > self._limit and self._drop():
            pass
        return size

    def _make_slab(self, size: int) -> None:
        slab = None
        try:
            slab = lasting_region(size)
        finally:
            with self._lock:
                self._coming -= size
                if slab is None:
                    self._expected = 0
                else:
                    self._slabs[slab.id] = slab
                    self._extents.add_slab(slab.id, size)
                    self._collect()

    def _collect(self) -> None:
        while self._returned:
            self._extents.give_back(self._returned.popleft())
        while self._excess > 0 and (size := self._drop()):
            self._excess -= size

    def _drop(self) -> int:
        """Returns the bytes of the slab, or 0 if none is idle."""
        if (number := self._extents.drop_idle_slab()) is None:
            return 0
        slab = self._slabs.pop(number)
        # A worker keeps its mapping until the next message to it.
        self._loop.call_soon_threadsafe(self._loop.run_in_executor, None, slab.discard)
        return slab.size


def _rounded(size: int, unit: int) -> int:
    return size + -size % unit
