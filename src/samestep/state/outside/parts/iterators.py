"""The parts of Python's own iterators. Each is moved in place, since a `for` may hold it."""

import gc
import itertools
import sys
from collections import deque
from itertools import chain, count, cycle, islice, repeat
from operator import length_hint
from types import GeneratorType
from typing import Any

import numpy as np

from samestep.state.outside.interpreter import ABSENT, CannotSave, copy_fields, field, item_of
from samestep.state.outside.kinds import is_own_code
from samestep.state.outside.parts.base import FIXED, PLACE, UNREADABLE, Kind, Parts
from samestep.state.outside.saved import Saved
from samestep.state.tensors import imported_torch
from samestep.system.own_code import is_own

RANGE = type(iter(range(1)))
INDEXED: set[type] = {
    *map(type, map(iter, ([], (), "", "é", b"", np.empty(0)))),
    *(reversed, type(reversed([]))),
}
# They only say how many items they have left.
SHRINKING: set[type] = set(map(type, map(iter, (set(), deque(), {}, {}.values(), {}.items()))))
# The fields of each wrapper: a number, an object, an iterator, a list, or a tuple of iterators.
# One in capitals may be null, and a dot is none of the program's.
LAYOUTS: dict[type, str] = {
    enumerate: "ni",
    islice: "Innnn",
    count: "nOo",
    repeat: "on",
    cycle: "Iln",
    chain: "II",
    filter: "oi",
    map: "to",
    zip: ".t",
}
COUNTERS = enumerate, islice, zip, map  # These may count the steps of a loop that they wrap.
OTHER_WRAPPERS = {x for x in vars(itertools).values() if hasattr(x, "__next__")} - LAYOUTS.keys()
_MOST_WRAPPED = 200  # The objects between a wrapper and the loop, with all that they hold.
_SIZED = {RANGE, repeat, *SHRINKING, *INDEXED}
_NEW_CYCLE = cycle([0])
TAKEN = "(taken)"


def is_iterator(value: Any) -> bool:
    return any("__next__" in vars(base) for base in type(value).__mro__)


def wrapped_by(iterator: Any) -> list[Any]:
    """The iterator, and those behind it as far as the first generator."""
    found = [iterator]
    for each in islice(found, _MOST_WRAPPED):
        if type(each) in (tuple, dict) or (is_iterator(each) and type(each) is not GeneratorType):
            found += gc.get_referents(each)[:_MOST_WRAPPED] if type(each) not in INDEXED else ()
    return list(filter(is_iterator, found[:_MOST_WRAPPED]))


def wraps_the_loop(iterator: Any) -> bool:
    return any(
        each.gi_running
        if type(each) is GeneratorType
        else str(type(each).__module__).startswith("samestep.")
        for each in wrapped_by(iterator)
    )


def rest_of_range(iterator: Any) -> range:
    _, (whole,), index = iterator.__reduce__()
    rest: range = whole[index or 0 :]
    return rest


def source_and_index(iterator: Any) -> tuple[Any, int | None]:
    """Of one of `INDEXED`. The index is None once it has ended."""
    _, (source,), *index = iterator.__reduce__()
    return source, index[0] if index else None


class Range(Kind):
    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts({PLACE: rest_of_range(value)})

    def put(self, value: Any, key: str, item: Any) -> None:
        copy_fields(value, iter(item if type(item) is range else ()))


class Indexed(Kind):
    def read(self, value: Any, saved: Saved) -> Parts:
        source, index = source_and_index(value)
        return Parts({PLACE: index} | ({} if index is None else {FIXED: source}))

    def put(self, value: Any, key: str, item: Any) -> None:
        if item is not None:
            value.__setstate__(item)
        else:
            deque(value, 0)  # No index makes it stay ended if its source grows.


class Shrinking(Kind):
    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts({PLACE: length_hint(value)})

    def put(self, value: Any, key: str, item: Any) -> None:
        deque(islice(value, length_hint(value) - item), 0)


class Wrapper(Kind):
    """One of `LAYOUTS`. Its numbers are its place, and its other fields are "(0)", "(1)"...

    A `zip` fills the same tuple each time if a `for` unpacks it at once, so its items can be read.
    """

    def __init__(self, *, is_unpacked: bool = False) -> None:
        self._is_unpacked = is_unpacked

    def read(self, value: Any, saved: Saved) -> Parts:
        layout, found = LAYOUTS[type(value)], dict[str, Any]()
        for index, letter in enumerate(layout):
            if letter == "t":
                found |= {f"({index} {at})": x for at, x in enumerate(field(value, index).held)}
            elif letter not in "n.":
                found[f"({index})"] = field(value, index).held
        own = {key: x for key, x in found.items() if not (is_iterator(x) and wraps_the_loop(x))}
        parts = Parts(own)
        if "t" in layout and len(own) < len(found):
            # It has already taken this step's item from each source that stands before the loop.
            before = list(itertools.takewhile(own.__contains__, found))
            taken = tuple(_last_item(own[key]) for key in before)
            if self._is_unpacked and type(value) is zip and any(x is UNREADABLE for x in taken):
                taken = field(value, 2).held[: len(taken)]
            is_known = type(value) is zip and all(x is not UNREADABLE for x in taken)
            own |= {TAKEN: taken if is_known else UNREADABLE} if taken else {}
            sources = (x for key, x in found.items() if " " in key and key in own)
            own |= {} if all(map(_has_a_place, sources)) else {FIXED: UNREADABLE}
        if numbers := [field(value, at).number for at, x in enumerate(layout) if x == "n"]:
            own[PLACE] = (max(numbers[0], 0),) if type(value) is cycle else tuple(numbers)
        return parts

    def put(self, value: Any, key: str, item: Any) -> None:
        if key == PLACE:
            self._move(value, item)
        else:
            self._set(value, key, item)
        if type(value) is cycle:
            # Python 3.14 takes from the source if, and only if, the index is that of a new cycle.
            index, has_source = field(value, 2), field(value, 0).held is not ABSENT
            index.number = field(_NEW_CYCLE, 2).number if has_source else max(index.number, 0)

    def _set(self, value: Any, key: str, item: Any) -> None:
        layout = LAYOUTS[type(value)]
        if key == TAKEN:
            if type(value) is not zip or any(each is ABSENT for each in item):
                raise CannotSave
            for index, each in enumerate(item):  # Into the tuple that the `zip` is filling.
                item_of(field(value, 2).held, index).held = each
            return
        index, *at = map(int, key.strip("()").split())
        letter = layout[index]
        fits = {"o": True, "l": type(item) is list} | dict.fromkeys("it", is_iterator(item))
        if index < 0 or not (letter.isupper() if item is ABSENT else fits[letter.lower()]):
            raise CannotSave
        if type(value) is count and index == 1 and item is ABSENT:
            field(value, 0).number = 0  # The largest number says that the object does the counting.
        if letter == "l":
            field(value, 2).number = 0  # The index must lie in the list.
        if letter == "t":
            sources = list(field(value, index).held)
            sources[at[0]] = item
            item = tuple(sources)
        field(value, index).held = item

    def _move(self, value: Any, numbers: tuple[int, ...]) -> None:
        if type(value) is cycle and not 0 <= numbers[0] < max(len(field(value, 1).held), 1):
            raise CannotSave
        places = [at for at, letter in enumerate(LAYOUTS[type(value)]) if letter == "n"]
        if len(numbers) != len(places) or any(type(each) is not int for each in numbers):
            raise CannotSave
        if not all(-sys.maxsize <= each <= sys.maxsize for each in numbers):
            raise CannotSave
        if type(value) is count and (numbers[0] == sys.maxsize) == (field(value, 1).held is ABSENT):
            raise CannotSave
        for at, number in zip(places, numbers, strict=True):
            field(value, at).number = number


def blank_wrapper(name: str, keys: list[str]) -> Any:
    """One that `Wrapper.put` can give these parts."""
    (kind,) = (each for each in LAYOUTS if each.__name__ == name)
    sources = [()] * sum(" " in key for key in keys)
    arguments: dict[type, list[Any]] = {islice: [(), None], count: [], filter: [None, ()]}
    arguments |= {zip: sources, map: [None, *sources]}
    return kind(*arguments.get(kind, [()]))


class OtherWrapper(Kind):
    """One that may hold items of its own, such as a sum so far, so it cannot be moved."""

    def read(self, value: Any, saved: Saved) -> Parts:
        if wraps_the_loop(value):
            return Parts()
        places = [
            repr(x) if type(x) is count else length_hint(x) if type(x) in _SIZED else None
            for x in wrapped_by(value)
        ]
        held = [x for x in gc.get_referents(value) if type(x) in (int, float, str)]
        return Parts({FIXED: (*places, *held), "(sources)": tuple(wrapped_by(value)[1:])})


def _has_a_place(iterator: Any) -> bool:
    """False if a library's iterator lies behind it."""
    return all(
        is_own(each.gi_code)
        if type(each) is GeneratorType
        else type(each) in (*_SIZED, *LAYOUTS) or is_own_code(type(each))
        for each in wrapped_by(iterator)
    )


def _last_item(iterator: Any) -> Any:
    if type(iterator) is RANGE:
        return (rest := rest_of_range(iterator)).start - rest.step
    if type(iterator) is count and field(iterator, 1).held is ABSENT:  # It counts by one.
        return field(iterator, 0).number - 1
    if type(iterator) in INDEXED and "reverse" not in type(iterator).__name__:
        source, index = source_and_index(iterator)
        if index and type(source) in sequences():
            return source[index - 1]
    return UNREADABLE


def sequences() -> tuple[type, ...]:
    """The types that can be indexed without running any of the program's code."""
    torch = imported_torch()
    return list, tuple, str, bytes, range, np.ndarray, *([torch.Tensor] if torch else [])
