"""Asks Linux which pages of a private mapping of a file this process has written to."""

import mmap
import os
import resource
from functools import cache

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


def can_tell_writes() -> bool:
    """Some kernels do not say, such as gVisor's."""
    return _page_map() is not None


@cache
def _page_map() -> int | None:
    try:
        return os.open("/proc/self/pagemap", os.O_RDONLY)
    except OSError:
        return None
