"""Copying and digesting all the arrays of a state, on several threads if they are large.

One core reads about a third of what memory can deliver, and fills fresh pages far more slowly
still. The threads last for one call, so a program that forks never meets them.
"""

import os
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import compress
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from samestep.core.reduce.arithmetic import copy, scan
from samestep.device import arrays as device_arrays
from samestep.device import scan as device_scan
from samestep.device.arrays import on_device

Array = NDArray[Any]
Piece = TypeVar("Piece")

_PIECE_BYTES = 8 << 20  # A smaller piece would not repay the start of a thread.
_SMALL_BYTES = 256 << 10  # Threads would only hand each other the interpreter's lock.
_MAX_THREADS = 4
_PROBE = 64  # Elements. Most arrays that differ at all differ in their first few.


def copy_all(pairs: Sequence[tuple[Array, Array]]) -> None:
    """Copies each `(target, source)` pair, in any order. The two have one shape and dtype."""
    pieces: list[tuple[Array, Array]] = []
    for target, source in pairs:
        if on_device(target) or on_device(source):
            device_arrays.copy(target, source)
        elif target.nbytes > _PIECE_BYTES and _are_contiguous(target, source):
            pieces += zip(_cut(target), _cut(source), strict=True)
        elif target.nbytes < _SMALL_BYTES:
            _copy(target, source)
        else:
            pieces.append((target, source))
    on_threads(lambda pair: _copy(*pair), pieces, sum(target.nbytes for target, _ in pieces))


def copy_changed(pairs: Sequence[tuple[Array, Array]]) -> None:
    """Like `copy_all`, but never writes to a target that is read-only or already has those bits.

    A frozen weight may lie in a mapped file. Writing to it would crash the worker, change the file,
    or give each worker a copy of its own.
    """
    changed: list[tuple[Array, Array]] = []
    alike: list[tuple[Array, Array]] = []
    for target, source in pairs:
        if on_device(target):
            changed.append((target, source))
        elif target.flags.writeable:
            begins_alike = target.flat[:_PROBE].tobytes() == source.flat[:_PROBE].tobytes()
            (alike if begins_alike else changed).append((target, source))
    scans = (scan_all([pair[side] for pair in alike]) for side in (0, 1))
    copy_all(changed + [pair for pair, a, b in zip(alike, *scans, strict=True) if a != b])


def scan_all(arrays: Sequence[Array]) -> list[tuple[int, bool]]:
    """For each array, a digest of its elements in C order, and whether one of them is a NaN."""
    places = list(map(on_device, arrays))
    if not any(places):
        return _scan_on_host(arrays)
    device = iter(device_scan.scan_all(list(compress(arrays, places))))
    host = iter(_scan_on_host([array for array in arrays if not on_device(array)]))
    return [next(device if place else host) for place in places]


def _scan_on_host(arrays: Sequence[Array]) -> list[tuple[int, bool]]:
    nbytes = sum(array.nbytes for array in arrays)
    if nbytes <= _PIECE_BYTES:
        return list(map(scan_one, arrays))
    totals = [[scan_one(array)] if array.nbytes < _SMALL_BYTES else [] for array in arrays]
    pieces = [
        (found, piece, number * _PIECE_BYTES)
        for found, array in zip(totals, arrays, strict=True)
        if not found
        for number, piece in enumerate(_cut(array) if array.flags.c_contiguous else [array])
    ]
    nbytes = sum(piece.nbytes for _, piece, _ in pieces)
    on_threads(lambda piece: piece[0].append(scan_one(*piece[1:])), pieces, nbytes)
    return [(sum(x for x, _ in found) % 2**64, any(x for _, x in found)) for found in totals]


def scan_one(array: Array, offset: int = 0) -> tuple[int, bool]:
    """Only for an array on the host."""
    return scan(array.ravel().view(np.uint8), array.dtype, offset)


def _copy(target: Array, source: Array) -> None:
    if _are_contiguous(target, source):  # This copy never reads the target, unlike NumPy's.
        copy(target.ravel().view(np.uint8), source.ravel().view(np.uint8))
    else:
        np.copyto(target, source)


def _are_contiguous(target: Array, source: Array) -> bool:
    return target.flags.c_contiguous and source.flags.c_contiguous


def _cut(array: Array) -> list[Array]:
    flat, length = array.reshape(-1), _PIECE_BYTES // array.itemsize
    return [flat[start : start + length] for start in range(0, len(flat), length)]


def on_threads(work: Callable[[Piece], None], pieces: list[Piece], nbytes: int) -> None:
    left, cores = iter(pieces), sorted(os.sched_getaffinity(0))
    count = min(nbytes // _PIECE_BYTES, _MAX_THREADS, len(cores))

    def take_pieces(thread: int) -> None:
        with suppress(OSError):  # In a virtual machine, new threads often begin on one core.
            os.sched_setaffinity(0, cores[thread::count])
        for piece in left:
            work(piece)

    if count < 2:
        for piece in left:
            work(piece)
        return
    with ThreadPoolExecutor(count) as threads:
        list(threads.map(take_pieces, range(count)))
