"""Tells from digests alone whether another state was this one with a single bit flipped.

An array's digest is the sum of `mix(word + key)` over its words, and `mix` has an inverse. So for
each word there is just one other that would move the digest by a given gap. If the gap has any
other cause, the chance that this word differs in one bit is below 2**-57.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.messages.shards import Totals
from samestep.core.reduce.arithmetic import SIGNS_AND_FRACTIONS, checksum
from samestep.device.arrays import copy_of, on_device
from samestep.state.tree import Flattener, child_name

Words = NDArray[np.uint64]

_GOLDEN = np.uint64(0x9E3779B97F4A7C15)  # This and `_ROUNDS` are those of `core/reduce/_loops.h`.
_ROUNDS = (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)
_CHUNK_BYTES = 1 << 17


def is_one_flip_away(values: dict[Any, Any], gap: int) -> bool:
    """Whether a fault in one bit explains why `StateDigests.total` is higher or lower by `gap`."""
    by_memory = defaultdict(list)  # A tied weight is in the total once for each of its names.
    for key, value in values.items():
        flattener = Flattener()
        flattener.flatten(value, child_name("", key))
        for array in flattener.arrays.values():
            by_memory[array.ctypes.data, array.shape, array.strides].append(array)
    are_faults = set()  # Arrays that have the same word in one place explain it alike.
    for array, *others in by_memory.values():
        names = 1 + len(others)
        for share, rest in (divmod(gap + (wraps << 64), names) for wraps in range(names)):
            if not rest:
                are_faults |= {not _may_be_meant(array, bit) for bit in _bits(array, share)}
    return are_faults == {True}


def totals_of(arrays: Sequence[NDArray[Any]]) -> Totals:
    digests = sum(checksum(each.reshape(-1).view(np.uint8)) for each in arrays)
    floats = (each.reshape(-1) for each in arrays if each.dtype in (np.float32, np.float64))
    words = sum(int(each.view(np.uint32).sum(dtype=np.uint32)) for each in floats)
    return Totals(digests % 2**64, words % 2**32)


def _may_be_meant(array: NDArray[Any], bit: int) -> bool:
    """Programs change one bit too: of a flag, a count or a rate, or to negate, halve or double."""
    if array.size < 2 or array.dtype not in SIGNS_AND_FRACTIONS:
        return True
    signs, fractions = SIGNS_AND_FRACTIONS[array.dtype]
    return bool(bit & (signs | (fractions << 1 & ~fractions)))


def _bits(array: NDArray[Any], gap: int) -> Iterator[int]:
    """Each bit whose flip would move the array's digest by `gap`, as a mask of its word."""
    data = (copy_of(array, device=False) if on_device(array) else array).ravel().view(np.uint8)
    for start in range(0, len(data), _CHUNK_BYTES):
        chunk = data[start : start + _CHUNK_BYTES].tobytes()
        words = np.frombuffer(chunk + bytes(-len(chunk) % 8), np.uint64)
        keys = (np.arange(len(words), dtype=np.uint64) + np.uint64(start // 8 + 1)) * _GOLDEN
        terms = _mix(words + keys)
        for moved in terms + np.uint64(gap), terms - np.uint64(gap):
            bits = (_unmix(moved) - keys) ^ words
            yield from bits[bits & (bits - np.uint64(1)) == 0].tolist()


def _mix(words: Words) -> Words:
    for shift, factor in _ROUNDS:
        words = (words ^ words >> np.uint64(shift)) * np.uint64(factor)
    return words


def _unmix(words: Words) -> Words:
    for shift, factor in reversed(_ROUNDS):
        words = words * np.uint64(pow(factor, -1, 2**64))
        words = words ^ words >> np.uint64(shift) ^ words >> np.uint64(2 * shift)
    return words
