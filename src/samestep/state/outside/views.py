"""Finds the carried arrays and tensors that share their memory with another one.

It goes by addresses, since a view need not name its host as its base.
"""

from collections import deque
from collections.abc import Collection, Iterable, Iterator
from itertools import combinations, compress
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import byte_bounds

from samestep.device.arrays import memory_at, on_device
from samestep.state.tensors import imported_torch, is_tensor, tensor_on_storage

# By a view's id: its host, itself, so no id is reused, and the memory that a new host stands for.
Hosts = dict[int, tuple[Any, Any, Any]]
_address = object.__hash__  # A class of the program may have a hash of its own, or none.
_MOST_COMPARED, _MOST_WORK = 64, 10_000  # These bound the time for arrays that interleave.


class _Span(NamedTuple):
    low: int
    high: int
    value: Any
    array: Any
    is_copied: bool


def arrays_among(values: Collection[Any]) -> Iterator[Any]:
    """There may be millions of values, so it goes by their types."""
    torch = imported_torch()
    kinds = {np.ndarray, torch.Tensor} if torch else {np.ndarray}
    ids = set(map(_address, kinds))
    return compress(values, map(ids.__contains__, map(_address, map(type, values))))


def hosts_among(copied: Iterable[tuple[Any, Any]], firsts: Iterable[tuple[Any, Any]]) -> Hosts:
    """Each value comes with an array on its memory. Any process has the `firsts`.

    Views that overlap, and lie in none of these, get a new host that spans them.
    """
    spans = [
        _Span(*byte_bounds(array), value, array, is_copied)
        for is_copied, pairs in ((False, firsts), (True, copied))
        for value, array in pairs
        if array is not None and array.size and (array.dtype == object or not array.dtype.hasobject)
    ]
    found: Hosts = {}
    host, end, others = None, 0, []
    with_gaps = deque[_Span](maxlen=_MOST_COMPARED)
    for each in sorted(spans, key=lambda x: (x.low, -x.high, not x.array.flags.forc)):
        if each.high <= end:
            found |= {id(each.value): (host, each.value, None)} if each.is_copied else {}
            continue
        if each.is_copied and (outer := next((x for x in with_gaps if _has(x, each)), None)):
            found[id(each.value)] = outer.value, each.value, None
            continue
        if each.array.flags.forc:
            host, end = each.value, each.high
        if each.array.dtype.hasobject:
            continue
        if each.is_copied:
            others.append(each)
        elif not each.array.flags.forc:
            with_gaps.append(each)
    for group in filter(_share_elements, _overlapping(others)):
        host, memory = _spanning(group)
        found |= {id(each.value): (host, each.value, memory) for each in group}
    return found


def _has(outer: _Span, inner: _Span) -> bool:
    """Whether each element of the one is an element of the other, and none lies in its gaps."""
    if inner.high > outer.high or inner.array.itemsize != outer.array.itemsize:
        return False
    places = np.array(inner.low - outer.low)
    for stride, size in _axes(inner):
        places = np.add.outer(places, np.arange(size) * stride)
    for stride, size in _axes(outer):
        places -= np.minimum(places // stride, size - 1) * stride
    return not places.any()


def _axes(span: _Span) -> list[tuple[int, int]]:
    pairs = zip(span.array.strides, span.array.shape, strict=True)
    return sorted(((abs(stride), size) for stride, size in pairs if stride), reverse=True)


def _overlapping(spans: list[_Span]) -> Iterator[list[_Span]]:
    group: list[_Span] = []
    end = 0
    for each in spans:
        if each.low >= end:
            yield group
            group = []
        group.append(each)
        end = max(end, each.high)
    yield group


def _share_elements(group: list[_Span]) -> bool:
    """Two columns of a table do not, though each begins before the other ends."""
    return len(group) > _MOST_COMPARED or any(
        np.may_share_memory(one.array, other.array, _MOST_WORK)  # type: ignore[arg-type]
        for one, other in combinations(group, 2)
    )


def _spanning(group: list[_Span]) -> tuple[Any, Any]:
    """The host, and the memory that it stands for. Ranks may differ in gaps, so those are zero."""
    first = group[0]
    host = memory = memory_at(first.low, max(each.high for each in group) - first.low, first.array)
    if not (on_device(memory) or all(each.array.flags.forc for each in group)):
        host = np.zeros(memory.size, np.uint8)
        for array in (each.array for each in group):
            offset = array.ctypes.data - first.low
            np.ndarray(array.shape, array.dtype, host, offset, array.strides)[...] = array
    return tensor_on_storage(host) if any(is_tensor(x.value) for x in group) else host, memory
