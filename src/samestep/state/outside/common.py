"""The part of a rank's carried data that another rank could give it. See journal/donors.md."""

import sys
from collections import defaultdict, deque
from collections.abc import Callable, Collection
from contextlib import suppress
from operator import attrgetter, is_
from types import CodeType, FrameType
from typing import Any

from samestep.core.common import MOST_COMMON
from samestep.core.entries import digest_of
from samestep.state.outside.census import Census, Path
from samestep.state.outside.changes import Change, Search
from samestep.state.outside.interpreter import ABSENT
from samestep.state.outside.parts import running
from samestep.state.outside.parts.base import CONTENT, Items
from samestep.state.outside.restoring import Finder
from samestep.state.outside.roots import Root
from samestep.state.outside.samples import Sampler
from samestep.state.outside.saved import Saved
from samestep.state.scalars import GrowingList, digest_of_scalar


def by_name(search: Search, names: Collection[str]) -> dict[str, list[Change]]:
    """The changes of these names, each with the unnamed ones of the same object."""
    found = defaultdict(list)
    for change in (x for x in search.changes if x.name in names and not x.is_quiet):
        found[change.name].append(change)
    owners = {change.path: name for name, changes in found.items() for change in changes}
    for change in (x for x in search.changes if x.is_quiet and x.label in search.items):
        kind = search.owners[change.path][1]  # A generator needs its place.
        is_frame = isinstance(kind, running.Frame) and type(kind) is not running.Generator
        if change.path in owners and not (is_frame or change.first_reading):
            found[owners[change.path]].append(change)
    return dict(sorted(found.items())[:MOST_COMMON])


class Places:
    """Where a search has found the named data, so that it can be digested again with no search.

    It holds paths, and no objects but scalars. So it sees a variable that is rebound.
    """

    def __init__(self, census: Census) -> None:
        self._census, self._no_state = census, Saved({})
        self._parts: dict[str, list[tuple[Path, str]]] = {}
        self._lists: dict[Path, GrowingList] = {}
        self._stacks: dict[str, list[CodeType]] = {}  # For each frame's root, it and its callers.

    @property
    def names(self) -> Collection[str]:
        return self._parts.keys()

    def note(self, search: Search, names: Collection[str], roots: dict[str, Root]) -> None:
        """It leaves out an object that has moved, since its path now leads to another."""
        finder = Finder(self._census, roots, self._no_state)

        def is_in_place(path: Path) -> bool:
            try:
                return finder.value_at(path) is search.owners[path][0]
            except running.Gone:
                return False

        self._parts = {
            name: [(x.path, x.key) for x in sorted(changes, key=attrgetter("label"))]
            for name, changes in by_name(search, names).items()
            if all(is_in_place(x.path) for x in changes)
        }
        paths = {path for parts in self._parts.values() for path, key in parts if key == CONTENT}
        self._lists = {path: self._lists.get(path) or GrowingList() for path in paths}
        frames = ((key, x.value) for key, x in roots.items() if type(x.kind) is running.Frame)
        self._stacks = {key: [x.f_code for x in _stack(frame)] for key, frame in frames}

    def finder(self, roots: Callable[[], dict[str, Root]]) -> Finder:
        stack = _stack(sys._getframe(1))
        frames = {
            key: stack[len(codes) - 1]
            for key, codes in self._stacks.items()
            if len(codes) < len(stack) and all(map(is_, codes, map(attrgetter("f_code"), stack)))
        }
        return _QuickFinder(self._census, frames, roots, self._no_state)

    def digests(self, finder: Finder, digest: Callable[[str, Any, Sampler], int]) -> dict[str, int]:
        """The state is not read, so a part of it that the data holds counts by its content."""

        def of_part(name: str, path: Path, key: str) -> int:
            owner = finder.value_at(path)
            if key == CONTENT and type(owner) in (list, deque):
                quick = self._lists[path].digest(owner)
                return quick or digest(name, Items(owner), Sampler(self._no_state))
            try:
                item = finder.value_at((*path, key))
            except running.Gone:
                item = ABSENT
            return digest_of_scalar(item) or digest(name, item, Sampler(self._no_state))

        found = {}
        for name, parts in self._parts.items():
            with suppress(running.Gone):
                each = [of_part(name, *part) for part in parts]
                if all(each):  # What cannot be encoded has the digest 0.
                    found[name] = digest_of([parts, each])
        return found


class _QuickFinder(Finder):
    """It reads a variable by itself, and finds the roots only for what no variable leads to."""

    def __init__(
        self,
        census: Census,
        frames: dict[str, FrameType],
        roots: Callable[[], dict[str, Root]],
        saved: Saved,
    ) -> None:
        super().__init__(census, {}, saved)
        self._frames, self._find_roots = frames, roots

    def value_at(self, path: Path) -> Any:
        frame = self._frames.get(str(path[0]))
        if frame and len(path) == 1:
            return frame
        if frame and len(path) == 2 and str(path[1]).isidentifier():
            return running.variable(frame, str(path[1]))
        if len(path) == 1 and not self._roots:
            self._roots = self._find_roots()
        return super().value_at(path)


def _stack(frame: FrameType) -> list[FrameType]:
    """The outermost first. `traceback` would work out each one's line."""
    stack = [frame]
    while outer := stack[-1].f_back:
        stack.append(outer)
    return stack[::-1]
