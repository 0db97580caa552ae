"""Reductions and checksums whose bits depend on their inputs alone.

Neither the CPU, the thread's floating-point mode, alignment, nor the way a vector is cut into
pieces changes a result. The loops are in `_loops.h`. They release the GIL on big buffers, and
raise ValueError if the buffers do not fit each other.
"""

from collections.abc import Sequence
from mmap import mmap
from typing import Any

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

from samestep.core.reduce import _kernels

Buffer = bytes | bytearray | memoryview | mmap | NDArray[Any]
"""Any contiguous memory."""

# Both are in the order of the enums in _loops.h.
OPS = ("sum", "mean", "min", "max")
DTYPES: dict[str, np.dtype[Any]] = {
    dtype.name: dtype
    for dtype in map(
        np.dtype,
        (
            *(np.float64, np.float32, np.float16, ml_dtypes.bfloat16, np.bool_),
            *(np.int8, np.int16, np.int32, np.int64, np.uint8, np.uint16, np.uint32, np.uint64),
        ),
    )
}

_OP_CODES = {op: code for code, op in enumerate(OPS)}
DTYPE_CODES = {dtype: code for code, dtype in enumerate(DTYPES.values())}
_WIDE_INTEGERS = {"b": DTYPES["int64"], "i": DTYPES["int64"], "u": DTYPES["uint64"]}
SIGNS_AND_FRACTIONS: dict[np.dtype[Any], tuple[int, int]] = {  # Those bits, of 8 bytes of floats.
    DTYPES["float64"]: (0x8000_0000_0000_0000, 0x000F_FFFF_FFFF_FFFF),
    DTYPES["float32"]: (0x8000_0000_8000_0000, 0x007F_FFFF_007F_FFFF),
    np.dtype(np.complex64): (0x8000_0000_8000_0000, 0x007F_FFFF_007F_FFFF),
    DTYPES["float16"]: (0x8000_8000_8000_8000, 0x03FF_03FF_03FF_03FF),
    DTYPES["bfloat16"]: (0x8000_8000_8000_8000, 0x007F_007F_007F_007F),
}
NANS_SCANNED = frozenset(SIGNS_AND_FRACTIONS)


def partial_dtype(dtype: np.dtype[Any]) -> np.dtype[Any]:
    """The type that holds a subtree's value. Every op widens alike."""
    if dtype.kind in _WIDE_INTEGERS:
        return _WIDE_INTEGERS[dtype.kind]
    return dtype if dtype.itemsize >= 4 else DTYPES["float32"]


def result_dtype(dtype: np.dtype[Any], op: str) -> np.dtype[Any]:
    """The type that the user gets back."""
    if dtype.kind not in _WIDE_INTEGERS or op in ("min", "max"):
        return dtype
    return DTYPES["float64"] if op == "mean" else partial_dtype(dtype)


def fold(
    out: NDArray[Any],
    inputs: Sequence[NDArray[Any]],
    merges: bytes,
    op: str,
    *,
    leaves: int = 0,
    offset: int = 0,
) -> int:
    """Run the program of `tree.merges` over `inputs` into `out`. Returns `checksum(out, offset)`.

    The arrays are contiguous and of one length. Each input has the contributed dtype or its
    partial dtype, and `out` may be the very same memory as one of them.

    Without `leaves`, `out` is a partial result. With it, `out` is final: a mean is divided by
    `leaves` in the partial dtype (float64 for integers), and rounded once to the result dtype.

    Integers wrap at 64 bits. In min and max, NaN wins and -0 is less than +0. Every NaN written
    is the canonical one: positive, quiet and without payload.
    """
    op_code = _OP_CODES.get(op, -1)
    return _kernels.fold(out, tuple(inputs), merges, op_code, leaves, offset, DTYPE_CODES)


def checksum(buffer: Buffer, offset: int = 0) -> int:
    """64 bits for a piece that starts at byte `offset`, a multiple of 8, of a longer vector.

    Word i of the vector (8 bytes, little-endian, the last padded with zeros) adds
    mix(word + (i + 1) * 0x9E3779B97F4A7C15), so the pieces' checksums add up, modulo 2**64, to
    the whole's. A change within one word always shows. It guards against accidents, not attacks.
    """
    return _kernels.checksum(buffer, offset)


def checksums(buffer: Buffer, bounds: NDArray[np.uint64]) -> list[int]:
    """The `checksum` of `buffer[start:stop]`, in bytes, for each row of `bounds`."""
    found = np.empty(len(bounds), np.uint64)
    _kernels.checksums(found, buffer, bounds)
    return list(found.tolist())


def scan(buffer: Buffer, dtype: np.dtype[Any], offset: int = 0) -> tuple[int, bool]:
    """In one pass, the `checksum` of these values of type `dtype`, and whether any is a NaN."""
    return _kernels.scan(buffer, offset, *SIGNS_AND_FRACTIONS.get(dtype, (0, 0)))


def copy(out: Buffer, source: Buffer) -> None:
    """Copy between buffers of the same size in bytes. Big copies go around the cache."""
    _kernels.copy(out, source)
