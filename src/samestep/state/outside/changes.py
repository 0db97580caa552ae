"""One search: the parts that differ from what the census saw, each encoded or named as unsaved."""

from collections import deque
from collections.abc import Collection
from functools import partial
from types import FrameType, FunctionType
from typing import Any, NamedTuple

import msgspec
import numpy as np

from samestep.state.outside import clocks
from samestep.state.outside.census import (
    Bulk,
    Census,
    Known,
    Opened,
    Path,
    has_identity,
    leaves_of,
    parts_of,
    patiently,
)
from samestep.state.outside.encoding import Encoder
from samestep.state.outside.interpreter import ABSENT, CannotSave
from samestep.state.outside.kinds import is_a, is_own_code, is_scratch
from samestep.state.outside.parts import containers, is_ours, iterators, objects, process, running
from samestep.state.outside.parts.base import (
    CANNOT_BE_SET,
    HOOKS,
    PLACE,
    UNREADABLE,
    Elements,
    Kind,
    Parts,
)
from samestep.state.outside.parts.held import is_held
from samestep.state.outside.plain import Node
from samestep.state.outside.roots import Root
from samestep.state.outside.samples import Sampler
from samestep.state.outside.titles import Title
from samestep.state.tensors import is_module

_ARRAYS = containers.Array, containers.Tensor


class Change(msgspec.Struct, array_like=True):
    """The part `key` of what lies at `path` is to hold `node`. Checkpoints store it."""

    name: str
    path: Path
    key: str
    node: Node
    is_quiet: bool = False  # The user is not told of it.
    is_late: bool = False  # See `Known`.
    first_reading: str = ""  # What it began as, if that looked like a reading of a clock.
    was_there: bool = False  # See `has_place`.
    is_bodys: bool = False  # Whether the step function changes it.

    @property
    def label(self) -> str:
        return ascii((*self.path, self.key))


def has_place(owner: Any, known: Known, key: str) -> bool:
    """Whether this part was there when the loop began, or is one of a script's variables."""
    return key in known.marks or (type(owner) is FrameType and key in owner.f_code.co_names)


class Reads(NamedTuple):
    """What a function can reach."""

    objects: Collection[int] = ()
    names: Collection[str] = ()  # Of attributes and global variables.
    variables: Collection[str] = ()

    def cover(self, owner: Any, kind: Kind | None, key: str) -> bool:
        if type(kind) is process.Process:
            return True
        if type(owner) is FrameType:
            return key in self.variables
        is_named = key in self.names or not key.isidentifier() or type(kind) is running.Generator
        return is_named and (id(owner) in self.objects or type(kind) is objects.Globals)


class Visit(NamedTuple):
    value: Any
    known: Known
    title: Title


class Search:
    """Unless it is `whole`, it only samples large values, and `changes` has only their names."""

    def __init__(
        self, census: Census, sampler: Sampler, modules: Collection[str], *, whole: bool
    ) -> None:
        self.changes: list[Change] = []
        self.owners: dict[Path, tuple[Any, Kind | None]] = {}  # Those of the changes.
        self.items: dict[str, Any] = {}  # What the changed parts hold, by the changes' labels.
        self.unsaved: set[str] = set()
        self.left: set[str] = set()  # The names that have come to hold what is no data.
        self._census, self._sampler, self._saved, self._whole = (
            census,
            sampler,
            sampler.saved,
            whole,
        )
        self._encoder = Encoder(sampler, modules, whole=whole)
        self._todo: deque[Visit] = deque()
        self._reached: set[Known] = set()

    def run(self, roots: dict[str, Root], covered: set[int], read: Reads | None = None) -> None:
        """What `read` reaches is compared in full, even if the search is not `whole`."""
        self._covered, self._read = covered, read
        for key, (value, kind, name) in roots.items():
            is_new = key not in self._census.roots
            known = self._census.roots.setdefault(key, Known((key,), kind, is_late=True))
            self._todo.append(Visit(value, known, Title(name, name, bool(name))))
            if is_new:
                self._census.take([(value, known)], self._sampler, covered)
                known.marks.pop(PLACE, None)  # A new counter has already counted.
        while self._todo:
            self._visit(self._todo.popleft())
        self._census.forget_all_but(self._reached)

    def _reach(self, title: Title, key: str, steps: tuple[int, ...], value: Any) -> Path | None:
        """The path of a value that the census has. That value is then searched too."""
        known = self._census.find(value, self._saved)
        if known and known not in self._reached:
            self._reached.add(known)
            if known.kind:
                self._todo.append(Visit(value, known, title.inner(key, steps, value)))
        return known.path if known else None

    def _visit(self, visit: Visit) -> None:
        value, known, title = visit
        parts = parts_of(value, known.kind, self._saved)
        if containers.is_container(known.kind) and self._saved.holds(value):
            # Its marks are kept, in case the state lets go of it.
            for key, item in parts.values.items():
                for steps, leaf in leaves_of(item) or ():
                    self._reach(title, key, steps, leaf)
            return
        changed = {k: x for k, x in parts.values.items() if self._differs(visit, k, x)}
        if known.kind and known.kind.deletes:
            gone = (
                (known.marks.keys() | known.carried) - parts.values.keys() - parts.passages.keys()
            )
            changed |= {key: ABSENT for key in sorted(gone) if key not in parts.skipped}
        for key, item in parts.passages.items():
            for steps, leaf in leaves_of(item) or ():
                if has_identity(leaf) and not self._reach(title, key, steps, leaf):
                    self._pass_through(leaf, (*known.path, key, *steps))
                    self._reach(title, key, steps, leaf)
        if changed.keys() - parts.private:
            self._save(visit, parts, changed)

    def _pass_through(self, value: Any, path: Path) -> None:
        """Such as a layer that the state has gained. A restore makes it again."""
        known = self._census.enter(value, path, self._saved, is_passage=True)
        known.kind = None if id(value) in self._covered else known.kind
        self._census.take([(value, known)], self._sampler, self._covered)

    def _differs(self, visit: Visit, key: str, item: Any) -> bool:
        _, known, title = visit
        mark = known.marks.get(key)
        if type(mark) is not Bulk:
            leaves = leaves_of(item)
            now = leaves and self._census.mark_of(leaves, self._saved)
            for (steps, leaf), each in zip(leaves or (), now or (), strict=True):
                if type(each) is Known and each not in self._reached:
                    self._reach(title, key, steps, leaf)
            return key in known.carried or now is None or now != mark
        is_array = type(item) is Elements and is_a(item.array, np.ndarray)
        if is_array and self._sampler.readable(item.array) is None:
            return False
        try:
            if (
                key in known.carried
                or patiently(partial(self._sampler.sample, item)) != mark.sample
            ):
                return True
            digest = partial(self._sampler.digest, item, partial(self._reach, title, key, ()))
            owners = id(visit.value), id(item)
            is_read = self._read is not None and (
                is_held(known.path) or any(each in self._read.objects for each in owners)
            )
            return (self._whole or is_read) and patiently(digest) != mark.digest
        except Exception:  # What cannot be compared is saved, or named.
            return True

    def _save(self, visit: Visit, parts: Parts, changed: dict[str, Any]) -> None:
        _, known, title = visit
        saved, left = {}, []
        for key, item in changed.items():
            change = Change(title.of(key), known.path, key, None, key in parts.quiet, known.is_late)
            change.was_there = has_place(visit.value, known, key)
            if key not in known.carried and clocks.follows(first := known.readings.get(key), item):
                change.first_reading, change.is_quiet = repr(first), True
            try:
                if key.endswith(CANNOT_BE_SET):
                    raise CannotSave
                reach = partial(self._reach, title, key, ())
                change.node = self._encoder.encode(item, change.label, reach)
                saved[key] = change
                self.items[change.label] = item
            except CannotSave:
                if change.is_quiet or (parts.is_librarys and not key.endswith(HOOKS)):
                    left += [key] * self._is_missed(item) * (not change.is_quiet)
                elif key.endswith(CANNOT_BE_SET) or self._is_data(item, known.marks.get(key)):
                    self.unsaved.add(change.name)
                elif self._is_missed(item):
                    left.append(key)
        named = {key for key, change in saved.items() if not change.is_quiet}
        if left and is_held(known.path):  # Nothing shows what the library needs it for.
            self.unsaved.update(map(title.of, left))
            return
        if parts.is_librarys and (left or not named):
            return  # It all begins afresh, so that its attributes agree with each other.
        for key in left:
            is_needed = not named.isdisjoint(_depending_on(key, visit, parts, changed))
            (self.unsaved if is_needed else self.left).add(title.of(key))
        known.carried |= named
        self.owners[known.path] = visit.value, known.kind
        self.changes += saved.values()

    def _is_data(self, item: Any, mark: Any) -> bool:
        """Whether the part holds data, or held some when the loop began."""
        if item is UNREADABLE or type(mark) is Bulk:
            return True
        if not self._is_missed(item):
            return False
        is_own_function = type(item) is FunctionType and is_own_code(item)
        kinds = (*_ARRAYS, objects.Function) if is_own_function else _ARRAYS
        for each in mark or ():
            if type(each.kind) in kinds if type(each) is Known else _is_plain_data(each):
                return True
        try:
            return self._sampler.has_data(item)
        except Exception:
            return True

    def _is_missed(self, item: Any) -> bool:
        """False for what belongs to one process anyway, such as a step or the loop itself."""
        is_loop = iterators.is_iterator(item) and iterators.wraps_the_loop(item)
        is_part = type(item).__module__.startswith(__package__)
        return is_part or not (is_ours(item) or is_loop or is_scratch(item))


def _is_plain_data(mark: Any) -> bool:
    return mark is not None and mark != ["absent"] and type(mark) not in (Opened, object)


def _depending_on(key: str, visit: Visit, parts: Parts, changed: dict[str, Any]) -> Collection[str]:
    """The parts that may say whether this one has been made, as `is_open` does of a `writer`.

    Restored without it, they would keep the program from making it again.
    """
    if key in parts.depend_on:
        return parts.depend_on[key]
    was_unbound = isinstance(visit.known.kind, running.Frame) and key not in visit.known.marks
    kinds = (bool, int) if was_unbound or is_module(visit.value) else (bool,)
    return [each for each, item in changed.items() if type(item) in kinds]
