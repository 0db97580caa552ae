"""The part of a rank's carried data that another rank could give it. See journal/donors.md."""

from collections import defaultdict, deque
from collections.abc import Callable, Collection
from contextlib import suppress
from operator import attrgetter
from typing import Any

import msgspec
from xxhash import xxh3_64_intdigest

from samestep.core.common import MOST_COMMON
from samestep.core.entries import digest_of
from samestep.state.outside.census import Census, Path
from samestep.state.outside.changes import Change, Search
from samestep.state.outside.interpreter import ABSENT
from samestep.state.outside.parts import running
from samestep.state.outside.parts.base import Items
from samestep.state.outside.restoring import Finder
from samestep.state.outside.roots import Root
from samestep.state.outside.samples import Sampler
from samestep.state.outside.saved import Saved

_SCALARS = frozenset({type(None), bool, int, float, str, bytes})


def by_name(search: Search, names: Collection[str]) -> dict[str, list[Change]]:
    """The changes of these names, each with the unnamed ones of the same object."""
    found = defaultdict(list)
    for change in (x for x in search.changes if x.name in names and not x.is_quiet):
        found[change.name].append(change)
    owners = {change.path: name for name, changes in found.items() for change in changes}
    for change in (x for x in search.changes if x.is_quiet and x.label in search.items):
        is_frame = isinstance(search.owners[change.path][1], running.Frame)
        if change.path in owners and not (is_frame or change.first_reading):
            found[owners[change.path]].append(change)
    return dict(sorted(found.items())[:MOST_COMMON])


class Places:
    """Where a search has found the named data, so that it can be digested again with no search.

    It holds paths and no objects. So it keeps nothing alive, and sees a variable that is rebound.
    """

    def __init__(self, census: Census) -> None:
        self._census, self._no_state = census, Saved({})
        self._parts: dict[str, list[tuple[Path, str]]] = {}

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

    def digests(
        self, roots: dict[str, Root], digest: Callable[[str, Any, Sampler], int]
    ) -> dict[str, int]:
        """The state is not read, so a part of it that the data holds counts by its content."""
        finder, sampler = Finder(self._census, roots, self._no_state), Sampler(self._no_state)
        found = {}
        for name, parts in self._parts.items():
            with suppress(running.Gone):
                items = ((x, _part(finder, *x)) for x in parts)
                each = [(x, _of_scalars(item) or digest(name, item, sampler)) for x, item in items]
                if all(value for _, value in each):  # What cannot be encoded has the digest 0.
                    found[name] = digest_of(each)
        return found


def _of_scalars(item: Any) -> int:
    """Zero unless it is a list of them. The encoder would take each integer by itself."""
    is_list = type(item) is Items and item.base in (list, deque)
    if is_list and _SCALARS.issuperset(map(type, values := item.all())):
        with suppress(OverflowError, UnicodeError):
            return xxh3_64_intdigest(msgspec.msgpack.encode(values))
    return 0


def _part(finder: Finder, path: Path, key: str) -> Any:
    """Raises `Gone` if its owner is."""
    finder.value_at(path)
    try:
        return finder.value_at((*path, key))
    except running.Gone:
        return ABSENT
