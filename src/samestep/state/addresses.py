"""Where the elements of arrays lie in memory."""

import os
from bisect import bisect_right
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray


class MemoryPlace(NamedTuple):
    """Where an array's elements lie. Arrays with equal places have the very same elements."""

    address: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    dtype: np.dtype[Any]


def place_of(array: NDArray[Any]) -> MemoryPlace:
    steps = zip(array.strides, array.shape, strict=True)
    strides = tuple(stride if length > 1 else 0 for stride, length in steps)
    return MemoryPlace(array.ctypes.data, array.shape, strides, array.dtype)


def overlapping(
    arrays: dict[Any, Any], bounds: Callable[[Any], tuple[int, int]] = byte_bounds
) -> list[list[Any]]:
    """Groups of the keys whose ranges of addresses overlap, each in the order of `arrays`."""
    keys = list(arrays)
    spans = sorted((*bounds(x), index) for index, x in enumerate(arrays.values()) if x.nbytes)
    groups: list[list[int]] = []
    end = 0
    for low, high, index in spans:
        if low >= end:
            groups.append([])
        groups[-1].append(index)
        end = max(end, high)
    return [[keys[index] for index in sorted(group)] for group in groups]


def in_read_only_memory(arrays: dict[str, NDArray[Any]]) -> list[str]:
    """The arrays that the kernel would not let us write to. A tensor has no flag that says so."""
    maps = Path("/proc/self/maps").read_bytes().splitlines() if arrays else []
    spans = [line.split()[0].split(b"-") for line in maps if line.split()[1].startswith(b"r-")]
    starts = {name: array.ctypes.data for name, array in arrays.items() if array.size}
    ends = [int(end, 16) for span in spans for end in span]  # In rising order.
    return [name for name, start in starts.items() if bisect_right(ends, start) % 2]


def in_writable_files(arrays: dict[str, NDArray[Any]]) -> dict[str, str]:
    """The path of the file that a write to each array would change, if there is one."""
    paths: dict[str, str] = {}
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        span, access, *_, path = line.split(maxsplit=5)
        if access == b"rw-s" and os.path.isfile(path):
            low, high = (int(end, 16) for end in span.split(b"-"))
            inside = (name for name, x in arrays.items() if x.size and low <= x.ctypes.data < high)
            paths |= dict.fromkeys(inside, os.fsdecode(path))
    return paths


def is_dense(array: NDArray[Any]) -> bool:
    """Whether the elements fill their memory with no gaps or repeats, in any order of axes."""
    return array.flags.c_contiguous or array.transpose(_slowest_first(array)).flags.c_contiguous


def order_of(array: NDArray[Any]) -> list[int] | None:
    """The axes from the slowest to the fastest, or None if the array is in C order or not dense."""
    return None if array.flags.c_contiguous or not is_dense(array) else _slowest_first(array)


def _slowest_first(array: NDArray[Any]) -> list[int]:
    strides = place_of(array).strides
    return sorted(range(array.ndim), key=lambda axis: -strides[axis])
