"""Asks Linux which pages of a private mapping of a file no longer show the file.

Such a page is called written. But Linux also copies a page that is locked or pinned, as by `mlock`
or a device's driver, and under `mlockall` it copies a whole mapping as soon as it is made.
"""

import ctypes
import mmap
import os
import resource
from functools import cache

from samestep.system.linux import memfd_create

# The top bits of a page's entry are: present, swapped, and backed by the file.
_IS_WRITTEN = bytes(flags >> 5 in (0b100, 0b010) for flags in range(256))


class Writes:
    """Tracks the writes to one mapping."""

    def __init__(self) -> None:
        self._faults = -1

    def pages(self, address: int, size: int) -> bytes:
        """A byte for each page, 1 if it was written to. Empty if nothing is new since last time."""
        usage = resource.getrusage(resource.RUSAGE_SELF)
        faults, self._faults = self._faults, usage.ru_minflt + usage.ru_majflt
        if faults == self._faults:  # The first write to a page always causes a page fault.
            return b""
        page_map = _page_map()
        assert page_map is not None
        entries = os.pread(page_map, size // mmap.PAGESIZE * 8, address // mmap.PAGESIZE * 8)
        return entries[7::8].translate(_IS_WRITTEN)


@cache
def can_tell_writes() -> bool:
    """Whether each page that `Writes` does not report shows what is written to the file later.

    Linux does not promise that, and some kernels have no page map, such as gVisor's. So try it.
    """
    if _page_map() is None:
        return False
    size, writes = 2 * mmap.PAGESIZE, Writes()
    with open(memfd_create("samestep"), "r+b", buffering=0) as file:
        file.truncate(size)
        shared = mmap.mmap(file.fileno(), size)
        private = mmap.mmap(file.fileno(), size, access=mmap.ACCESS_COPY)
    address = ctypes.addressof(ctypes.c_char.from_buffer(private))
    before = writes.pages(address, size)
    private[0] = private[-1] + 1  # This writes to the first page, and reads the second.
    shared[:] = b"\2" * size
    written = writes.pages(address, size) or before
    shown = private[:: mmap.PAGESIZE]
    return all(flag or byte == 2 for flag, byte in zip(written, shown, strict=True))


@cache
def _page_map() -> int | None:
    try:
        return os.open("/proc/self/pagemap", os.O_RDONLY)
    except OSError:
        return None
