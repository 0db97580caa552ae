"""The paths of what lies in the unchanged containers that the census has not entered."""

from collections.abc import Collection, Iterable
from typing import Any

from samestep.state.outside.census import Path, parts_of
from samestep.state.outside.kinds import is_a
from samestep.state.outside.parts import kind_of
from samestep.state.outside.parts.base import BASES, Items
from samestep.state.outside.saved import Saved

_address = object.__hash__  # `id` would call the audit hooks, which are Python code.


class BulkItems:
    """It opens a container only once a change holds something of it, one level at a time."""

    def __init__(self, saved: Saved) -> None:
        self._saved = saved
        # By an object's address, what has yet to be opened of a container that has it.
        self._unread: dict[int, list[tuple[Path, Any]]] = {}
        self._places: dict[int, Path] = {}

    def add(self, path: Path, value: Any, inside: Collection[int]) -> None:
        """`inside` has the addresses of its objects, at any depth."""
        self._unread |= dict.fromkeys(inside, [(path, value)])  # noqa: RUF024 (they share it)

    def path_of(self, value: Any) -> Path | None:
        level = self._unread.get(wanted := _address(value))
        while level and wanted not in self._places:
            level[:] = [x for outer in level for x in self._open(*outer)]
        return self._places.get(wanted)

    def _open(self, path: Path, outer: Any) -> Iterable[tuple[Path, Any]]:
        pairs: Iterable[tuple[str | int, Any]]
        if type(outer) is Items or type(outer) in BASES or is_a(outer, tuple):
            pairs = enumerate((outer if type(outer) is Items else Items(outer)).all())
        else:
            pairs = parts_of(outer, kind_of(outer), self._saved).values.items()
        for key, item in pairs:
            if type(item) is Items or is_a(item, tuple):
                yield (*path, key), item
            elif _address(item) in self._unread and _address(item) not in self._places:
                yield self._places.setdefault(_address(item), (*path, key)), item
