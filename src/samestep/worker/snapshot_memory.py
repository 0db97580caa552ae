"""The shared memory that a worker copies its state into, prepared and freed in the background.

Fresh pages take ten times as long as the copy itself, and freeing them is slow too. So they are
mapped on a thread shortly before a checkpoint is due, and freed on another once it is written. See
journal/checkpoint-stalls.md.
"""

import mmap
import os
from collections import deque
from contextlib import suppress
from threading import Thread

from samestep.transport.memory import Bytes, Lease, Region, allocate

_MIN_BYTES = 1 << 20  # Less is not worth a thread.


class SnapshotMemory:
    def __init__(self) -> None:
        self._idle: deque[Region] = deque()  # Any thread may append to it.
        self._regions = 0  # How many regions are idle, lent out, or being mapped.
        self._mapping: Thread | None = None

    def expect(self, size: int) -> None:
        """Call once a step, with the most that the next snapshot may need. 0 if none is near."""
        wanted = size >= _MIN_BYTES
        while len(self._idle) > wanted:
            self._discard(self._idle.popleft())
        if wanted and not self._regions:
            self._regions += 1
            self._mapping = Thread(target=self._map, name="samestep-map", args=[size], daemon=True)
            self._mapping.start()

    def allocate(self, size: int) -> Bytes:
        if size < _MIN_BYTES:
            return allocate(size)
        if self._mapping is not None:
            self._mapping.join()
        while self._idle and self._idle[0].size < size:
            self._discard(self._idle.popleft())
        self._regions += not self._idle
        region = self._idle.popleft() if self._idle else Region.populated(size)
        return region.lend(size, Lease(lambda: self._idle.append(region)))

    def _map(self, size: int) -> None:
        with suppress(MemoryError):  # The snapshot will run into the same error, and report it.
            region = Region.create(size)
            region.lend(size)[:: mmap.PAGESIZE] = 0
            self._idle.append(region)

    def _discard(self, region: Region) -> None:
        """Frees the region's pages on a thread, or the last process to close it would have to."""
        self._regions -= 1
        Thread(
            target=lambda: os.ftruncate(region.fileno(), 0), name="samestep-free", daemon=True
        ).start()
