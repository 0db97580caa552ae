"""Memory that all of a machine's workers see, and that a program cannot write to by accident.

Each worker maps one file twice. Writes to `shared` reach everyone. The program is given only
`private`, where a page shows what is shared until it is written to, and from then on is this
worker's own.
"""

import mmap
from typing import Self

import numpy as np

from samestep.core.reduce.tree import cut
from samestep.system.written_pages import Writes
from samestep.transport.memory import (
    HUGE_PAGE_BYTES,
    MADV_POPULATE_WRITE,
    Region,
    huge_pages_work,
    map_privately,
)


class MachineMemory:
    def __init__(self, region: Region) -> None:
        self.shared = region.lend(region.size)
        self.private = mmap.mmap(region.fileno(), region.size, access=mmap.ACCESS_COPY)
        self.address: int = np.frombuffer(self.private, np.uint8).ctypes.data
        """The address at which `private` begins."""
        self._region, self._writes = region, Writes()

    @classmethod
    def create(cls, size: int) -> Self:
        """New memory of at least `size` bytes.

        The size is rounded up to whole huge pages, since only then does Linux align it for them.
        """
        return cls(Region.unreserved(size + -size % HUGE_PAGE_BYTES))

    def reserve(self, index: int, count: int) -> None:
        """Allocates the share of worker `index` of `count`. For a large model it takes seconds."""
        if own := cut(self._region.size // HUGE_PAGE_BYTES, count, index):
            start, stop = own.start * HUGE_PAGE_BYTES, own.stop * HUGE_PAGE_BYTES
            self._region.reserve(start, stop, huge=huge_pages_work())

    def written(self, spans: list[range]) -> list[int]:
        """The indices of the spans in which this worker has a private page.

        Ask only about spans that had none at the last call, or have been followed since.
        """
        pages, size = self._writes.pages(self.address, len(self.private)), mmap.PAGESIZE
        if 1 not in pages:
            return []
        return [i for i, x in enumerate(spans) if 1 in pages[x.start // size : x.stop // size]]

    def keep(self, span: range) -> None:
        """Makes these pages private, so that they stay as they are whatever the others write.

        Writing each byte back would do that too, but could undo another thread's write.
        """
        self.private.madvise(MADV_POPULATE_WRITE, span.start, len(span))

    def follow(self, span: range) -> None:
        """Makes these pages show what is shared now. If they are locked, they count as written."""
        map_privately(self.address + span.start, self._region.fileno(), span)
