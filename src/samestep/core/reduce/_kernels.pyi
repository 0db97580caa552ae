from typing import Any

import numpy as np
from numpy.typing import NDArray

def fold(
    out: NDArray[Any],
    inputs: tuple[NDArray[Any], ...],
    merges: bytes,
    op: int,
    leaves: int,
    offset: int,
    types: dict[np.dtype[Any], int],
    /,
) -> int: ...
def checksum(buffer: object, offset: int, /) -> int: ...
def checksums(out: object, buffer: object, bounds: object, /) -> None: ...
def scan(buffer: object, offset: int, signs: int, fractions: int, /) -> tuple[int, bool]: ...
def copy(out: object, source: object, /) -> None: ...
def limit_level(highest: int, /) -> str:
    """For tests: use at most baseline (0), AVX2 (1) or AVX-512 (2) code. Names the one chosen."""
