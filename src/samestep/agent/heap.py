"""Gives back what a burst of chunks has left in the agent's heap. See journal/arena.md."""

import mmap
from math import inf
from pathlib import Path

from samestep.system.linux import trim_heap

_SPARE_BYTES = 64 << 20  # Chunks come and go all the time, and should find their pages again.


class Heap:
    def __init__(self) -> None:
        self._least = inf  # The private bytes that the process has had.

    def tend(self) -> None:
        """It may take a while, so call it on another thread."""
        if (size := _private_bytes()) > self._least + _SPARE_BYTES:
            trim_heap()
        self._least = min(self._least, size)


def _private_bytes() -> int:
    _, resident, shared, *_ = map(int, Path("/proc/self/statm").read_text().split())
    return (resident - shared) * mmap.PAGESIZE
