"""The objects that the program had when its loop began, and a mark of what each part of them held.

A resumed program makes those objects again by itself, and each is found there by its *path* from a
root. So a checkpoint needs only the parts whose marks have changed.

The census keeps no data alive. It may thus take a new list for a dead one at the same address. That
does no harm, since the marks then differ wherever the two lists do.
"""

import weakref
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from types import GeneratorType
from typing import Any, NamedTuple

import numpy as np

from samestep.state.outside import clocks
from samestep.state.outside.interpreter import CannotSave
from samestep.state.outside.kinds import attributes_of, is_a
from samestep.state.outside.parts import containers, iterators, kind_of, native, objects
from samestep.state.outside.parts.base import (
    FIXED,
    MOST_ITEMS,
    UNREADABLE,
    Elements,
    Items,
    Kind,
    Parts,
)
from samestep.state.outside.parts.tables import Cells
from samestep.state.outside.plain import NOT_PLAIN, plain_node
from samestep.state.outside.samples import Sampler
from samestep.state.outside.saved import Saved
from samestep.state.tensors import imported_torch

Path = tuple[str | int, ...]  # A root's key, and then keys of parts and indices of items.
Leaves = list[tuple[tuple[int, ...], Any]]

_MOST_VALUES = 50_000  # Beyond so many, a container of plain data is compared as one value.
_WHOLE, _WEIGHT = containers.Container(by_key=False), objects.Weight()
_ATTEMPTS = 3


class Bulk(NamedTuple):
    """The mark of a part that is too large to be followed item by item."""

    sample: int
    digest: int
    size: int | None  # Of a container.


@dataclass(slots=True, eq=False)
class Known:
    path: Path
    kind: Kind | None
    form: Any = None
    itself: Callable[[], Any] | None = None  # Gives the object, where that can be done safely.
    marks: dict[str, Any] = field(default_factory=dict)
    carried: set[str] = field(default_factory=set)  # The parts that are saved, whatever they hold.
    readings: dict[str, float] = field(default_factory=dict)  # Those that looked like a clock's.
    was_held: bool = False  # Whether it lay in the state.
    may_leave: bool = False  # Whether a restore spares it, once the state has let go of it.
    is_late: bool = False  # Whether it was first seen after the loop had begun.


Reached = list[tuple[Any, Known]]
Part = tuple[Known, str, Any, Leaves | None]  # Its owner, its key and what it holds.


def leaves_of(value: Any) -> Leaves | None:
    """What a part holds, with each tuple opened, and the indices that lead there.

    A tuple is listed too, as its type and length. None if there is too much.
    """
    if type(value) in (Elements, containers.Drawn, Cells):
        return None
    found: Leaves = []
    todo: Leaves = [((), value)]
    for steps, each in todo:
        if type(each) is Items or is_a(each, tuple | frozenset):
            items = each if type(each) is Items else Items(each)
            if len(todo) + items.size > MOST_ITEMS + 1:
                return None
            todo += (((*steps, at), item) for at, item in enumerate(items.all()))
            each = Opened(type(each), items.shape())
        found.append((steps, each))
    return found


class Opened(NamedTuple):
    kind: type
    shape: tuple[int, int]


def patiently(read: Callable[[], Any]) -> Any:
    """Another thread may be changing the container that it reads."""
    for _ in range(_ATTEMPTS - 1):
        with suppress(RuntimeError):
            return read()
    return read()


def parts_of(value: Any, kind: Kind | None, saved: Saved) -> Parts:
    try:
        parts: Parts = patiently(lambda: kind.read(value, saved)) if kind else Parts()
    except CannotSave:
        return Parts({FIXED: UNREADABLE})
    except Exception as error:  # The program's objects may be in any condition, and may stay so.
        return Parts({FIXED: type(error).__name__})
    return parts


class Census:
    def __init__(self) -> None:
        self.roots: dict[str, Known] = {}
        self._by_id: dict[int, Known] = {}
        self._asks_state = True

    def all(self) -> list[Known]:
        return list(self._by_id.values())

    def at_address(self, address: int) -> Known | None:
        return self._by_id.get(address)

    def find(self, value: Any, saved: Saved) -> Known | None:
        known = self._by_id.get(id(value))
        if known is None or (known.itself and known.itself() is not value):
            return None
        form = form_of(value)
        if known.kind is _WEIGHT and known.was_held and form[0] is known.form[0]:
            # The state answers for its layout, which an assignment to `.data` may change.
            if form[1][0] != known.form[1][0]:
                return None
        elif known.form != form:
            return None
        # One that has entered the state counts as another, and so may one that has left it.
        is_held = bool(known.kind) and saved.holds(value)
        has_marks = not is_held and known.may_leave
        return known if is_held == known.was_held or has_marks or not self._asks_state else None

    def forget_all_but(self, reached: set[Known]) -> None:
        self._by_id = {key: known for key, known in list(self._by_id.items()) if known in reached}

    def mark_of(self, leaves: Leaves, saved: Saved) -> list[Any]:
        """Each leaf as a plain node or as a `Known`. One that is neither equals no other mark."""
        marks: list[Any] = []
        for _, leaf in leaves:
            # Floats and flags would equal an int, and NaN would equal nothing.
            if type(leaf) in (float, bool) or (type(leaf) is complex and leaf != leaf):
                marks.append(["repr", repr(leaf)])
            elif (node := leaf if type(leaf) is Opened else plain_node(leaf)) is not NOT_PLAIN:
                marks.append(node)
            else:
                marks.append(self.find(leaf, saved) or object())
        return marks

    def enter(self, value: Any, path: Path, saved: Saved, *, is_passage: bool) -> Known:
        """Registers an object. Give it to `take` afterwards."""
        kind = kind_of(value)
        if type(kind) is containers.Tensor and (is_passage or saved.holds(value)):
            kind = _WEIGHT
        self._by_id[id(value)] = known = Known(path, kind, form_of(value), _reference(value))
        known.was_held = bool(kind) and saved.holds(value)
        known.may_leave = containers.is_container(kind) and id(value) not in saved.in_objects
        return known

    def walk(self, first: Reached, saved: Saved, covered: set[int]) -> tuple[Reached, list[Part]]:
        """Registers the new objects that these lead to. Returns them all, and their parts."""
        todo, count, elements = list(first), 0, 0
        pending: list[Part] = []
        for value, known in todo:
            is_full = count > _MOST_VALUES and type(known.kind) is containers.Container
            is_full = is_full and (count > 2 * _MOST_VALUES or not _has_objects(value))
            known.kind = _WHOLE if is_full else known.kind
            parts = parts_of(value, known.kind, saved)
            for key, item in (parts.values | parts.passages).items():
                leaves, is_passage = None if is_full else leaves_of(item), key in parts.passages
                if type(known.kind) is native.Element and type(item) is Items:
                    elements += item.size  # The rest of a large document is compared in bulk.
                    leaves = None if item.size and elements > MOST_ITEMS else leaves
                pending += [] if is_passage else [(known, key, item, leaves)]
                count += len(leaves or ())
                for steps, leaf in leaves or ():
                    if has_identity(leaf) and not self.find(leaf, saved):
                        path = *known.path, key, *steps
                        inner = self.enter(leaf, path, saved, is_passage=is_passage)
                        inner.kind = None if id(leaf) in covered else inner.kind
                        inner.is_late = known.is_late
                        todo.append((leaf, inner))
        return todo, pending

    def take(self, first: Reached, sampler: Sampler, covered: set[int]) -> Reached:
        """Marks the parts of these objects, and of each new one that they lead to."""
        saved = sampler.saved
        reached, pending = self.walk(first, saved, covered)

        def path_of(value: Any) -> Path | None:
            return known.path if (known := self.find(value, saved)) else None

        for known, key, item, leaves in pending:
            if clocks.is_reading(item):
                known.readings[key] = item
            if leaves is not None:
                known.marks[key] = self.mark_of(leaves, saved)
            else:
                with suppress(Exception):  # With no mark, it counts as changed.
                    digest = patiently(partial(sampler.digest, item, path_of))
                    size = item.size if type(item) is Items else None
                    known.marks[key] = Bulk(patiently(partial(sampler.sample, item)), digest, size)
        return reached

    def take_apart(self, value: Any, known: Known, sampler: Sampler) -> None:
        """Like `take`, with a sampler that knows no state. All that is registered stays so."""
        self._asks_state = False
        try:
            self.take([(value, known)], sampler, set())
        finally:
            self._asks_state = True


def _has_objects(container: Any) -> bool:
    ends = filter(has_identity, patiently(Items(container).ends))
    return not all(is_a(each, tuple) or containers.is_container(kind_of(each)) for each in ends)


def has_identity(leaf: Any) -> bool:
    return type(leaf) is not Opened and leaf is not UNREADABLE and plain_node(leaf) is NOT_PLAIN


def form_of(value: Any) -> Any:
    return type(value), (kind := kind_of(value)) and kind.form(value)


def _reference(value: Any) -> Callable[[], Any] | None:
    """NumPy would not resize an array that has a weak reference, nor torch swap such a tensor."""
    kind, torch = kind_of(value), imported_torch()
    if is_a(value, (np.ndarray, torch.Tensor) if torch else np.ndarray):
        return None
    with suppress(TypeError):
        return weakref.ref(value)
    is_small = is_a(value, int | float | str | bytes) and not attributes_of(value)
    # An iterator's marks do not say all that it is, so its address must not be reused.
    if is_small or (kind and iterators.is_iterator(value) and not _runs_code(value)):
        return lambda: value
    return None


def _runs_code(iterator: Any) -> bool:
    """Whether letting go of it may close a generator, or end the job's loop."""
    inner = iterators.wrapped_by(iterator)
    return iterators.wraps_the_loop(iterator) or GeneratorType in map(type, inner)
