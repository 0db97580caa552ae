"""Memory that all of a machine's workers see, and that a program cannot write to by accident.

Each worker maps one file twice. Writes to `shared` reach everyone. The program is given only
`private`, where a page shows what is shared until it is written to, and from then on is this
worker's own.
"""

import mmap
import os
import resource
from contextlib import suppress
from typing import Self

import numpy as np

from samestep.transport.linux import memfd_create
from samestep.transport.memory import _UNWRITTEN_FLAGS, Region, _page_map

_HUGE_PAGE = 2 << 20
_MADV_COLLAPSE = (
    25  # From Linux 6.1. It works even where shared memory has no huge pages by default.
)


class MachineMemory:
    def __init__(self, region: Region) -> None:
        self.shared = region.lend(region.size)
        self.private = mmap.mmap(region.fileno(), region.size, access=mmap.ACCESS_COPY)
        self.address: int = np.frombuffer(self.private, np.uint8).ctypes.data
        """That of `private`."""
        self._descriptor, self._faults = region.fileno(), -1

    @classmethod
    def create(cls, size: int) -> Self:
        """It has no pages yet. The workers `reserve` them, side by side."""
        descriptor = memfd_create("samestep")
        os.ftruncate(descriptor, size + -size % _HUGE_PAGE)
        return cls(Region(descriptor))

    def reserve(self, span: range) -> None:
        """Gets the span's memory, in huge pages if Linux has them to give.

        Those make a forward pass faster, and `written` over ten times as fast.
        """
        start, stop = span.start - span.start % _HUGE_PAGE, span.stop + -span.stop % _HUGE_PAGE
        try:
            for offset in range(start, stop, _HUGE_PAGE):  # An empty range is not collapsed.
                os.posix_fallocate(self._descriptor, offset, mmap.PAGESIZE)
            with suppress(OSError):
                self.private.madvise(_MADV_COLLAPSE, start, stop - start)
            os.posix_fallocate(self._descriptor, start, stop - start)
        except OSError as error:
            raise MemoryError(f"cannot get {len(span)} bytes of shared memory: {error}") from None

    def written(self, spans: list[range]) -> list[bool]:
        """Whether each span has a private page. None of them may have had one at the last call."""
        usage = resource.getrusage(resource.RUSAGE_SELF)
        faults, self._faults = self._faults, usage.ru_minflt + usage.ru_majflt
        if faults == self._faults:  # The first write to a page would have been one.
            return [False] * len(spans)
        pages = written_pages(self.address, len(self.private))
        assert pages is not None
        size = mmap.PAGESIZE
        return [pages.find(1, span.start // size, span.stop // size) >= 0 for span in spans]

    def keep(self, span: range) -> None:
        """Makes these pages private, so that they stay as they are whatever the others write."""
        np.frombuffer(self.private, np.uint8)[span.start : span.stop : mmap.PAGESIZE] |= 0

    def follow(self, span: range) -> None:
        """Makes these pages show what is shared again."""
        self.private.madvise(mmap.MADV_DONTNEED, span.start, len(span))


def is_supported() -> bool:
    """Whether the kernel says which pages were written to."""
    return written_pages(0, mmap.PAGESIZE) is not None


def written_pages(address: int, size: int) -> bytes | None:
    """A byte for each page of a private mapping, which is 1 if the page was written to."""
    if (page_map := _page_map()) is None:
        return None
    flags = os.pread(page_map, size // mmap.PAGESIZE * 8, address // mmap.PAGESIZE * 8)[7::8]
    return flags.translate(_IS_WRITTEN)


_IS_WRITTEN = bytes(flags not in _UNWRITTEN_FLAGS for flags in range(256))
