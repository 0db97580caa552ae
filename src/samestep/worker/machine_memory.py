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
from samestep.transport.memory import HUGE_PAGE_BYTES, Region, huge_pages_work, map_privately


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

    def written(self, spans: list[range]) -> list[bool]:
        """Whether this worker has written to each span, and so has a private page in it.

        Ask only about spans that had no private page at the last call.
        """
        pages, size = self._writes.pages(self.address, len(self.private)), mmap.PAGESIZE
        return [pages.find(1, span.start // size, span.stop // size) >= 0 for span in spans]

    def keep(self, span: range) -> None:
        """Makes these pages private, so that they stay as they are whatever the others write."""
        np.frombuffer(self.private, np.uint8)[span.start : span.stop : mmap.PAGESIZE] |= 0

    def follow(self, span: range) -> None:
        """Makes these pages show what is shared now. If they are locked, they count as written."""
        map_privately(self.address + span.start, self._region.fileno(), span)
