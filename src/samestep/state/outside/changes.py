"""One search: the parts that differ from what the census saw, each encoded or named as unsaved."""

from collections import deque
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import partial
from io import IOBase
from types import CodeType, FrameType
from typing import Any, NamedTuple

import msgspec
import numpy as np

from samestep.state.outside import clocks
from samestep.state.outside.bulk_items import BulkItems
from samestep.state.outside.census import (
    Bulk,
    Census,
    Known,
    Path,
    form_of,
    has_identity,
    leaves_of,
    parts_of,
    patiently,
)
from samestep.state.outside.encoding import Encoder
from samestep.state.outside.exempt import is_sink, is_the_jobs
from samestep.state.outside.interpreter import ABSENT, CannotSave
from samestep.state.outside.kinds import is_a, is_of
from samestep.state.outside.merging import Base, Bases
from samestep.state.outside.parts import containers, objects, process, running
from samestep.state.outside.parts.base import (
    CANNOT_BE_SET,
    CONTENT,
    PLACE,
    Elements,
    Items,
    Kind,
    Parts,
)
from samestep.state.outside.parts.held import is_held, is_reached
from samestep.state.outside.parts.tables import Cells
from samestep.state.outside.plain import Node
from samestep.state.outside.roots import Root
from samestep.state.outside.samples import Sampler
from samestep.state.outside.titles import Title
from samestep.state.outside.views import Hosts, arrays_among, hosts_among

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
    base: Base | None = None  # Version 0.5 wrote none.

    def __post_init__(self) -> None:
        if not self.path:
            raise ValueError("a change has no path")

    @property
    def word(self) -> str:
        """The last variable, attribute or key by which the source reaches it."""
        return self.key[1:] if self.key.startswith("[") else self.name.rpartition(".")[2]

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
    codes: Collection[CodeType] = ()  # Of the program's own functions.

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


class Compared(NamedTuple):
    value: Any
    known: Known
    parts: Parts
    changed: Collection[str]


class Search:
    """Unless it is `whole`, it only samples large values, and `changes` has only their names."""

    def __init__(
        self,
        census: Census,
        sampler: Sampler,
        modules: Collection[str],
        *,
        whole: bool,
        uses_results: Callable[[], bool],
        compares_all: bool = False,
        hosts: Hosts | None = None,
    ) -> None:
        self.changes: list[Change] = []
        self.owners: dict[Path, tuple[Any, Kind | None]] = {}  # Those of the changes.
        self.items: dict[str, Any] = {}  # What the changed parts hold, by the changes' labels.
        self.unsaved: set[str] = set()
        self.refused: list[Change] = []  # Those that could not be encoded.
        self.were_none: set[str] = set()  # The labels of the changes that began as None.
        self.sinks: list[Change] = []  # Those with a node can be made again.
        self.compared: list[Compared] = []  # Each object, less the containers of the state.
        self._census, self._sampler, self._saved = census, sampler, sampler.saved
        self._whole, self._uses_results, self._bulk = whole, uses_results, BulkItems(self._saved)
        self._new_encoder = partial(Encoder, sampler, modules, census, whole=whole)
        self._encoder = self._new_encoder(in_bulk=self._bulk.path_of, hosts=hosts)
        self._compares_all = whole or compares_all
        self._bases = Bases(census)
        self._changed: deque[tuple[Visit, Parts, dict[str, Any]]] = deque()
        self._todo: deque[Visit] = deque()
        self._reached: set[Known] = set()
        self._handles: list[Change] = []  # What a library's object has gained, and is no data.
        self._arrays: list[Any] = []  # Those that the program had when its loop began.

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
        while self._todo or self._changed:  # A change may hold what an unchanged container does.
            self._visit(self._todo.popleft()) if self._todo else self._save(
                *self._changed.popleft()
            )
        self._census.forget_all_but(self._reached)
        # A new process gets its own handles, unless restored data could say that it has them.
        changed = {each.path[0] for each in (*self.changes, *self.refused) if not each.is_quiet}
        self.refused += (each for each in self._handles if each.path[0] in changed)

    def hosts(self) -> Hosts:
        """The views that it has saved as copies. A search that is given them keeps them views."""
        copied = self._encoder.copied
        return hosts_among(copied, self._arrays, self._sampler.readable) if copied else {}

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
        if type(known.kind) in _ARRAYS and CONTENT in parts.values:
            self._arrays.append(value)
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
        self.compared.append(Compared(value, known, parts, changed))
        if changed.keys() - parts.private:
            self._changed.append((visit, parts, changed))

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
            inside: dict[int, Any] = {}
            reach = partial(self._reach, title, key, ())
            digest = partial(self._sampler.digest, item, reach, inside)
            owners = id(visit.value), id(item)
            is_read = self._read is not None and (
                is_held(known.path) or any(each in self._read.objects for each in owners)
            )
            in_full = self._compares_all or is_read or (type(item) is Cells and item.are_few)
            differs = in_full and patiently(digest) != mark.digest
            if self._whole and not differs and (type(item) is Items or is_a(item, tuple)):
                self._bulk.add((*known.path, key), item, inside)
                self._arrays += arrays_among(inside.values())
            return differs
        except Exception:  # What cannot be compared is saved, or named.
            return True

    def _save(self, visit: Visit, parts: Parts, changed: dict[str, Any]) -> None:
        value, known, title = visit
        saved, refused = {}, list[Change]()
        for key, item in changed.items():
            change = Change(title.of(key), known.path, key, None, key in parts.quiet, known.is_late)
            change.was_there = has_place(value, known, key)
            if clocks.follows(first := known.readings.get(key), item) and key not in known.carried:
                change.first_reading = repr(first)
            if not (is_held(known.path) or key.endswith(CANNOT_BE_SET)) and self._is_sink(item):
                self._note_sink(change, item, known.marks.get(key))
                continue
            try:
                if key.endswith(CANNOT_BE_SET):
                    raise CannotSave
                reach = partial(self._reach, title, key, ())
                change.node = self._encoder.encode(item, change.label, reach)
            except CannotSave:
                # The code after the loop runs again, and sets its own variables.
                is_after = getattr(known.kind, "has_left", False) and type(value) is FrameType
                is_after = is_after and key not in {*known.marks, *known.carried}
                if not (change.is_quiet or is_after or is_the_jobs(item, self._covered)):
                    is_gained = is_reached(known.path) and known.marks.get(key, [None]) == [None]
                    (self._handles if is_gained else refused).append(change)
                continue
            change.base = self._bases.of(value, known, key) if self._whole else None
            if known.marks.get(key) == [None]:
                self.were_none.add(change.label)
            saved[key], self.items[change.label] = change, item
        named = {key for key, change in saved.items() if not change.is_quiet}
        if parts.is_librarys and not (is_held(known.path) or named):
            saved = {}  # Its `state_dict` answers for it.
        known.carried |= {key for key in named if not saved[key].first_reading}
        self.owners[known.path] = value, known.kind
        self.changes += saved.values()
        self.refused += refused

    def _is_sink(self, item: Any) -> bool:
        with suppress(Exception):  # The program's objects may be in any condition.
            return is_sink(item, self._uses_results)
        return False

    def _note_sink(self, change: Change, item: Any, mark: Any) -> None:
        """A closed file, or a file or a bar that a new process has too, needs nothing."""
        forms = [each.form for each in mark if type(each) is Known] if type(mark) is list else []
        if is_a(item, IOBase) and (item.closed or form_of(item) in forms):
            return
        if is_of(item, "tqdm", "tqdm") and form_of(item) in forms:
            return
        with suppress(CannotSave):
            change.node = self._new_encoder().encode(item, change.label, lambda _: None)
        self.sinks += [] if change.is_quiet else [change]
