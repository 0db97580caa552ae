"""The parts of those objects of libraries whose place can be seen."""

import gc
import threading
import time
from inspect import getattr_static
from itertools import islice
from operator import length_hint
from types import GeneratorType, MemberDescriptorType, MethodType, MethodWrapperType
from typing import Any

import numpy as np

from samestep.state.outside.frames import yields_before
from samestep.state.outside.interpreter import ABSENT, CannotSave
from samestep.state.outside.kinds import attributes_of, is_a, is_own_code
from samestep.state.outside.parts import iterators
from samestep.state.outside.parts.base import FIXED, YIELD, Items, Kind, Parts
from samestep.state.outside.parts.objects import named, set_attribute, set_item
from samestep.state.outside.parts.running import LONGEST_SKIP_S
from samestep.state.outside.saved import Saved

_MOST_VALUES = 2000
_LARGEST_COUNT = 1 << 32  # A larger number is a seed or an address.


class Rows(Kind):
    """A reader of `csv`. It takes whole lines, so its place is that of its file."""

    def read(self, value: Any, saved: Saved) -> Parts:
        lines = tuple(filter(iterators.is_iterator, gc.get_referents(value)))
        return Parts(passages={"(lines)": lines})


class Iterator(Kind):
    """A library's iterator or generator. The whole numbers inside it show how far it has come.

    It is restored by taking items until it has those numbers again. If it never does, as when it
    shuffles by a draw of an earlier pass, it is lost.
    """

    def read(self, value: Any, saved: Saved) -> Parts:
        if iterators.wraps_the_loop(value):
            return Parts()
        return Parts({YIELD: (_batches_taken(value), _counts(value))})

    def put(self, value: Any, key: str, item: Any) -> None:
        (taken, counts), deadline = item, time.monotonic() + LONGEST_SKIP_S
        while _counts(value) != counts:
            if 0 < taken <= _batches_taken(value) or time.monotonic() > deadline:
                raise CannotSave
            if next(value, self) is self and _counts(value) != counts:
                raise CannotSave


def _batches_taken(iterator: Any) -> int:
    """Of a `DataLoader`, which need not be read to its end to see that it has another order."""
    return int(attributes_of(iterator).get("_num_yielded", 0))


def _counts(iterator: Any) -> tuple[int, ...]:
    """Those in it, in its lists, and in the iterators behind it."""
    found, todo, seen = [], [iterator], set()
    for each in islice(todo, _MOST_VALUES):
        kind = type(each)
        if kind is int or is_a(each, np.integer):
            found += [int(each)] * (abs(int(each)) < _LARGEST_COUNT)
        elif id(each) not in seen:
            seen.add(id(each))
            todo += _inside(each)
    return tuple(found)


def _inside(value: Any) -> list[Any]:
    kind = type(value)
    if kind in (list, tuple):
        return Items(value).ends()
    if kind is np.ndarray:
        return value.flat[:32].tolist() if value.dtype.kind in "iu" and value.flags.owndata else []
    if kind in (MethodType, MethodWrapperType):
        return [value.__self__]
    if not iterators.is_iterator(value):
        return []
    if kind is iterators.RANGE or kind in iterators.SHRINKING:
        return [length_hint(value)]
    if kind in iterators.INDEXED:
        return [*iterators.source_and_index(value)]
    if kind is GeneratorType:
        if value.gi_frame is None:
            return []
        return [yields_before(value.gi_code, value.gi_frame.f_lasti), *gc.get_referents(value)]
    if held := attributes_of(value):
        return list(held.values())
    return gc.get_referents(value)


class Seeds(Kind):
    def read(self, value: np.random.SeedSequence, saved: Saved) -> Parts:
        return Parts({FIXED: value.n_children_spawned})


class ThreadLocal(Kind):
    """Its parts are what the loop's thread has in it, but for handles, which each thread opens."""

    deletes = True

    def read(self, value: Any, saved: Saved) -> Parts:
        held = named(attributes_of(value) | _of_this_thread(value))
        data = {
            key: x
            for key, x in held.items()
            if iterators.is_iterator(x) or is_own_code(type(x)) or not hasattr(type(x), "close")
        }
        return Parts(data, {"(class)": type(value)}, skipped=held)

    def put(self, value: Any, key: str, item: Any) -> None:
        if type(getattr_static(type(value), key, None)) is MemberDescriptorType:
            set_attribute(value, key, item)
        else:
            set_item(_of_this_thread(value), key, item)


def _of_this_thread(value: Any) -> Any:
    return threading.local.__getattribute__(value, "__dict__")


class ContextVariable(Kind):
    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts({"(value)": value.get(ABSENT)})

    def put(self, value: Any, key: str, item: Any) -> None:
        if item is not ABSENT:
            value.set(item)
        elif value.get(ABSENT) is not ABSENT:
            raise CannotSave
