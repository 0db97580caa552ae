"""Finds the carried arrays and tensors that share their memory with another one.

It goes by addresses, since a view need not name its host as its base.
"""

from bisect import bisect_left
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from itertools import combinations, compress, starmap
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import byte_bounds

from samestep.state.outside.kinds import attributes_of, is_a
from samestep.state.tensors import imported_torch, skew_of

Hosts = dict[int, tuple[Any, Any]]  # By a view's id: its host, and itself, so no id is reused.
_address = object.__hash__  # A class of the program may have a hash of its own, or none.
_MOST_COMPARED, _MOST_WORK = 64, 10_000  # These bound the time for arrays that interleave.
_ALIGNMENT = 16


class Memory(NamedTuple):
    """A host that is not saved. Each array in it is saved as a copy, with its place."""

    low: int
    size: int


DETACHED = object()  # In place of a host that no restore could give its view again.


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


def hosts_among(
    copied: list[tuple[Any, Any]], firsts: Iterable[Any], readable: Callable[[Any], Any]
) -> Hosts:
    """Each copied value comes with an array on its memory. Any process has the `firsts`.

    Views that overlap, and lie in none of these, get a `Memory` that spans them. So does a view of
    objects or a trained one, with its copied host, which a new rank may lack.
    """
    near = ((each, readable(each)) for each in _around(copied, firsts))
    spans = [
        _Span(*byte_bounds(array), value, array, is_copied)
        for is_copied, pairs in ((False, near), (True, copied))
        for value, array in pairs
        if array is not None and array.size and (array.dtype == object or not array.dtype.hasobject)
    ]
    found: Hosts = {}
    host, end, is_host_copied = None, 0, False
    others: list[_Span] = []
    of_objects: list[_Span] = []
    with_gaps = deque[_Span]()
    unfit: list[_Span] = []  # They have gaps, and host nothing.
    for each in sorted(spans, key=lambda x: (x.low, -x.high, not x.array.flags.forc)):
        peers = of_objects if each.array.dtype.hasobject else others
        if each.high <= end:
            if each.is_copied and is_host_copied and not _is_bare(each.value):
                peers.append(each)
            elif each.is_copied:
                found[id(each.value)] = host, each.value
            continue
        if each.is_copied and (outer := next((x for x in with_gaps if _has(x, each)), None)):
            found[id(each.value)] = outer.value, each.value
            continue
        if each.array.flags.forc:
            host, end, is_host_copied = each.value, each.high, each.is_copied
        elif each.array.dtype.hasobject:  # Its gaps need not hold objects.
            unfit.append(each)
            continue
        if each.is_copied:
            peers.append(each)
        elif not each.array.flags.forc:
            with_gaps.append(each)
            unfit += [with_gaps.popleft()] if len(with_gaps) > _MOST_COMPARED else []
    for group in filter(_share_elements, (*_overlapping(others), *_overlapping(of_objects))):
        host = _spanning(group)
        found |= {id(each.value): (host, each.value) for each in group}
    for each in (x for x in spans if x.is_copied and unfit):
        is_copy = id(each.value) not in found or type(found[id(each.value)][0]) is Memory
        others = spans if any(x is each for x in unfit) else unfit
        if is_copy and any(x is not each and _may_share(x, each) for x in others):
            found[id(each.value)] = DETACHED, each.value
    return found


def _around(copied: list[tuple[Any, Any]], firsts: Iterable[Any]) -> Iterator[Any]:
    """Those in whose memory a copied array begins. Reading all the others would take long."""
    starts = sorted(array.ctypes.data for _, array in copied)
    all_own = all(is_a(value, np.ndarray) and value.flags.owndata for value, _ in copied)
    for each in firsts:
        low = high = 0
        if not is_a(each, np.ndarray):
            with suppress(RuntimeError):  # It has no plain memory.
                storage = each.untyped_storage()
                low, high = storage.data_ptr(), storage.data_ptr() + storage.nbytes()
        elif not all_own:
            low, high = byte_bounds(np.ndarray.view(each, np.ndarray))
        if bisect_left(starts, low) < bisect_left(starts, high):
            yield each


def _is_bare(value: Any) -> bool:
    """Whether it is nothing but numbers."""
    if is_a(value, np.ndarray):
        return not value.dtype.hasobject
    is_trained = value.is_leaf and value.requires_grad
    return type(value) is imported_torch().Tensor and not (is_trained or attributes_of(value))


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
    return len(group) > _MOST_COMPARED or any(starmap(_may_share, combinations(group, 2)))


def _may_share(one: _Span, other: _Span) -> bool:
    return np.may_share_memory(one.array, other.array, _MOST_WORK)  # type: ignore[arg-type]


def _spanning(group: list[_Span]) -> Memory:
    first = group[0]
    low = first.low - (skew_of(first.array) or first.low % _ALIGNMENT)
    return Memory(low, max(each.high for each in group) - low)
