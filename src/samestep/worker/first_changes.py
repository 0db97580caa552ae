"""Tells, far faster than a search, that a search would find nothing new.

A rank that is no keeper vouches, at each vote, for all that it carries. Its digests cover what is
named. This covers every other part that a search compares, whatever code may write to it.
It compares addresses, and finds most objects anew each time, so as not to keep them alive. It only
calls for a search, which then decides. See journal/bugs/a-first-change-waits-for-a-search.md.
"""

import time
from collections import deque
from collections.abc import Callable
from functools import partial
from itertools import repeat
from operator import call, is_
from types import FrameType
from typing import Any, NamedTuple

from samestep.state.outside.carried import Carried
from samestep.state.outside.census import Known, Path
from samestep.state.outside.frames import running_frames
from samestep.state.outside.kinds import is_a
from samestep.state.outside.parts.process import Stack
from samestep.state.outside.plain import NOT_PLAIN, plain_node
from samestep.state.outside.roots import waiting_frames
from samestep.state.scalars import addresses_of
from samestep.system.own_code import is_own
from samestep.worker.quick_readers import Reader, Readers

_address = object.__hash__  # `id` would call the audit hooks, which are Python code.


class _Reading(NamedTuple):
    source: int | Callable[[], Any]  # The place of its object among the items so far, or a call.
    kind: type
    read: Reader
    end: int  # How many items all readings so far give.


class FirstChanges:
    def __init__(self, carried: Carried) -> None:
        self._carried, self._readers = carried, Readers(carried.census)
        self._readings: list[_Reading] = []
        self._waits: list[tuple[int, int]] | None = None  # Where the program's frames waited.
        self._addresses = addresses_of([None])  # Of the items that the readings gave.
        self._plain: dict[int, Any] = {}  # Those that cannot change, by their places.
        self._opaque: list[Callable[[], Any]] = []  # Once one dies, another may get its address.

    def may_be_any(self) -> bool:
        """Whether a part that `search` found as it had begun may have changed since."""
        found = self._begin()
        if self._waits != _waits_of(found):
            return True
        first = len(found)
        try:
            for source, kind, read, end in self._readings:
                value = found[source] if isinstance(source, int) else source()
                if type(value) is not kind:
                    return True
                found += read(value)
                if len(found) != end:
                    return True
        except Exception:  # The program's objects may be in any condition.
            return True
        (moved,) = (addresses_of(found)[first:] != self._addresses).nonzero()
        return any(map(is_, map(call, self._opaque), repeat(None))) or not all(
            at in self._plain and _is_same(self._plain[at], found[at])
            for at in (moved + first).tolist()
        )

    def search(self) -> float:
        """Compares all data in full, and notes it. Returns about what `may_be_any` will take."""
        compared, has_links = self._carried.search()
        found, took_s = self._begin(), 0.0
        first, self._readings, self._waits = len(found), [], _waits_of(found)
        places = {_address(each): at for at, each in enumerate(found)}

        def add(source: int | Callable[[], Any], kind: type, read: Reader) -> None:
            nonlocal took_s
            start, began = len(found), time.thread_time()
            found.extend(read(found[source] if isinstance(source, int) else source()))
            took_s += time.thread_time() - began
            self._readings.append(_Reading(source, kind, read, len(found)))
            for at, item in enumerate(found[start:], start):
                if places.setdefault(_address(item), at) == at and is_a(item, tuple | frozenset):
                    add(at, type(item), (tuple if is_a(item, tuple) else frozenset).__iter__)

        try:
            for value, known, read in self._readers.of(compared):
                at = 0 if type(value) is Stack or value is None else places.get(_address(value))
                source = self._way_to(value, known) if at is None else at
                add(source, Stack if value is None else type(value), read)
            if has_links:
                add(0, Stack, lambda _: [self._carried.links()])
        except Exception:  # Then each vote needs a search.
            self._waits = None
        self._addresses = addresses_of(found)[first:]
        self._plain = {at: x for at, x in enumerate(found) if plain_node(x) is not NOT_PLAIN}
        opaque = (x for x in map(self._carried.census.at_address, map(id, found)) if x)
        self._opaque = [x.itself for x in opaque if x.itself and x.itself() is not None]
        found.clear()  # `add` has it, and refers to itself.
        return took_s

    def _begin(self) -> list[Any]:
        """The first items, from which most data is reached."""
        self._readers.begin()
        frames = [each for each in waiting_frames(running_frames()) if is_own(each.f_code)]
        return [Stack(frames, is_in_body=False), *frames, *(each.f_globals for each in frames)]

    def _way_to(self, value: Any, known: Known | None) -> Callable[[], Any]:
        """To an object that lies only in the state's containers, or in data that is named."""
        assert known is not None
        if type(value) in (list, dict, set, deque):
            return lambda: value
        return known.itself or partial(self._at, known.path)

    def _at(self, path: Path) -> Any:
        return self._carried.finder().value_at(path)


def _waits_of(found: list[Any]) -> list[tuple[int, int]]:
    return [(_address(x.f_code), x.f_lasti) for x in found if type(x) is FrameType]


def _is_same(old: Any, new: Any) -> bool:
    """`==` would take -0.0 for 0.0, and no NaN for itself."""
    if type(old) is not type(new):
        return False
    is_exact = type(old) in (int, str, bytes)
    return bool(old == new) if is_exact else repr(plain_node(old)) == repr(plain_node(new))
