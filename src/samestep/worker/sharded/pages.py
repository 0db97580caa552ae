"""Arrays whose pages can be exchanged for the agent's, so that a machine holds the weights once.

New weights come in shared memory that is never written again. Each worker maps it privately, so
what a program writes to its weights stays its own, and a forked child keeps those that it had.
"""

import mmap
import weakref
from collections.abc import MutableMapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.reduce import arithmetic
from samestep.core.shards.cut import SHORTEST
from samestep.transport.memory import Bytes, map_privately, region_of

_by_address: weakref.WeakValueDictionary[int, mmap.mmap] = weakref.WeakValueDictionary()


def paged_copy(array: NDArray[Any]) -> NDArray[Any]:
    """A copy in C order that has pages of its own. The array must not be empty."""
    pages = mmap.mmap(-1, array.nbytes, flags=mmap.MAP_PRIVATE)
    copy = np.ndarray(array.shape, array.dtype, pages)
    _by_address[copy.ctypes.data], copy[...] = pages, array
    return copy


def adopt(arrays: MutableMapping[str, NDArray[Any]], name: str) -> None:
    """Puts a `paged_copy` in the place of a large array, unless anything else refers to that."""
    old = weakref.ref(array := arrays[name])
    if type(array) is np.ndarray and array.flags.owndata and array.size >= SHORTEST:
        arrays[name] = array = paged_copy(array)
        if (kept := old()) is not None:
            arrays[name] = kept


def fill(array: Bytes, start: int, source: Bytes, span: range) -> None:
    """Gives the array, from byte `start` on, these bytes of `source`, which must never change."""
    region, mapped = region_of(source), 0
    if region and array.ctypes.data in _by_address and not (start | span.start) % mmap.PAGESIZE:
        mapped = len(span) - len(span) % mmap.PAGESIZE
    if region and mapped:
        map_privately(array.ctypes.data + start, region.fileno(), span[:mapped])
    arithmetic.copy(
        array[start + mapped : start + len(span)], source[span.start + mapped : span.stop]
    )
