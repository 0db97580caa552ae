import numpy as np
from numpy.typing import NDArray

def checksum(data: bytes | memoryview, /) -> int:
    """CRC-32C."""

def scan_lines(text: memoryview, out: NDArray[np.void], json: bool, /) -> tuple[int, int, bool]:
    """Fill `out` with the entries of the lines of `text` that are not blank.

    It stops when `out` is full, and after a line that it cannot vouch for. Returns the entries
    made, the bytes used, and whether it vouches for the last entry too.
    """

def read_ranges(
    files: NDArray[np.void],
    names: bytes,
    which: NDArray[np.int64],
    entries: NDArray[np.void],
    verify: bool,
    /,
) -> tuple[list[bytes], int, int]:
    """Read entry `i` from file `which[i]`, without the GIL. One call at a time for each `files`.

    Returns the records, and the index and code of the first fault. Unless the code is 0, the
    records hold garbage.
    """
