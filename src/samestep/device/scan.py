"""`arithmetic.scan` for arrays on a device, with the same answers. Only those cross to the host.

Starting a kernel costs as much as reading megabytes, so pieces of one size are scanned together.
"""

import sys
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

from samestep.device.arrays import Array, as_bits

_BATCH_BYTES = 32 << 20  # A scan needs three times this much of the device's memory.
_MAY_BE_NAN = "float64", "float32", "complex64", "float16", "bfloat16"
# The constants of `_loops.h`. torch has only signed words, whose products wrap alike.
_GOLDEN = 0x9E3779B97F4A7C15 - 2**64
_ROUNDS = (30, 0xBF58476D1CE4E5B9 - 2**64), (27, 0x94D049BB133111EB - 2**64), (31, None)


def scan_all(arrays: Sequence[Array], offsets: Sequence[int] = ()) -> list[tuple[int, bool]]:
    """For each array, a digest of its elements in C order, and whether one of them is a NaN.

    With `offsets`, each begins at that byte of a longer one.
    """
    alike: defaultdict[tuple[Any, str, int, int], list[tuple[int, Any]]] = defaultdict(list)
    for index, array in enumerate(arrays):
        flat = as_bits(array).reshape(-1)
        length = _BATCH_BYTES // flat.itemsize
        for start in range(0, len(flat), length):
            piece = flat[start : start + length]
            offset = start * flat.itemsize + (offsets[index] if offsets else 0)
            kind = piece.device, array.dtype.name, offset, piece.nbytes
            alike[kind].append((index, piece))
    started = []
    for (_, dtype, offset, nbytes), members in alike.items():
        count = _BATCH_BYTES // nbytes
        for first in range(0, len(members), count):
            indices, pieces = zip(*members[first : first + count], strict=True)
            started.append((indices, _scan_rows(pieces, dtype, offset)))
    totals = [(0, False)] * len(arrays)
    for indices, found in started:  # Only now is the device waited for.
        for index, (digest, has_nan) in zip(indices, found.tolist(), strict=True):
            totals[index] = (totals[index][0] + digest) % 2**64, totals[index][1] or bool(has_nan)
    return totals


def _scan_rows(pieces: Sequence[Any], dtype: str, offset: int) -> Any:
    """For each piece, its checksum at byte `offset` of an array, and 1 if it has a NaN."""
    torch = sys.modules["torch"]
    rows = torch.stack(pieces)
    found = rows.new_zeros((len(rows), 2), dtype=torch.int64)
    if dtype in _MAY_BE_NAN:
        found[:, 1] = rows.view(getattr(torch, dtype)).isnan().any(dim=1)
    rows = rows.view(torch.uint8)
    if padding := -rows.shape[1] % 8:
        rows = torch.nn.functional.pad(rows, (0, padding))
    words, first = rows.view(torch.int64), offset // 8 + 1
    words += torch.arange(first, first + words.shape[1], device=words.device).mul_(_GOLDEN)
    for shift, factor in _ROUNDS:
        words ^= (words >> shift).bitwise_and_((1 << 64 - shift) - 1)
        if factor:
            words *= factor
    found[:, 0] = words.sum(dim=1)
    return found
