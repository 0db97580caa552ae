"""Finds where objects keep their values, so that a restore can put others in their place."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from types import ModuleType
from typing import Any, NamedTuple

from samestep.state.outside.kinds import attributes_of
from samestep.state.tree import CONTAINERS, class_name, is_array, is_stateful, items_of

LONGEST_ATTRIBUTE = 10_000  # A longer container in an object is data, and is not searched.
_LEAVES = frozenset({int, float, str, bool, bytes, type(None)})
_SCRIPTED = "torch.jit._script.OrderedDictWrapper"  # The tensors of a TorchScript module.


class Spot(NamedTuple):
    """An item of a container, or an attribute of an object."""

    holder: Any
    key: Any
    outer: "Spot | None"  # Where the holder lies, if it is a tuple.

    def put(self, value: Any) -> None:
        if self.outer is not None:
            items = self.outer.get()
            self.outer.put((*items[: self.key], value, *items[self.key + 1 :]))
        elif _has_items(self.holder):
            self.holder[self.key] = value
        elif self.key in getattr(self.holder, "__dict__", ()):
            vars(self.holder)[self.key] = value
        else:
            object.__setattr__(self.holder, self.key, value)

    def get(self) -> Any:
        """None if the spot is gone."""
        holder = self.holder if self.outer is None else self.outer.get()
        items = holder if _has_items(holder) else attributes_of(holder)
        with suppress(IndexError):
            return items.get(self.key) if isinstance(items, dict) else items[self.key]


def spots(owners: Iterable[Any], skipped: Iterable[Any] = ()) -> Iterator[tuple[Spot, Any]]:
    """All that they keep, at any depth, but for what lies in the `skipped` objects.

    If the caller puts another value at a spot, the search goes on in that one.
    """
    todo: list[tuple[Spot | None, Any]] = [(None, each) for each in owners]
    seen = {id(each) for each in skipped} | {id(each) for _, each in todo}
    for outer, holder in todo:
        for key, item in _entries(holder):
            if type(item) in _LEAVES:
                continue
            yield (spot := Spot(holder, key, outer if type(holder) is tuple else None)), item
            if id(now := spot.get()) not in seen and _is_searched(now):
                seen.add(id(now))
                todo.append((spot, now))


def exchange(owners: Iterable[Any], choose: Callable[[Any], Any]) -> list[tuple[Spot, Any, Any]]:
    """Replaces each value by what `choose` returns. Lists the spots that changed, from and to."""
    changes = []
    for spot, old in spots(owners):
        if (new := choose(old)) is not old:
            spot.put(new)
            changes.append((spot, old, new))
    return changes


def _has_items(holder: Any) -> bool:
    return type(holder) in CONTAINERS or class_name(type(holder)) == _SCRIPTED


def _entries(holder: Any) -> list[tuple[Any, Any]]:
    if type(holder) not in CONTAINERS:
        holder = dict(holder.items()) if _has_items(holder) else attributes_of(holder)
    return items_of(holder) if len(holder) <= LONGEST_ATTRIBUTE else []


def _is_searched(value: Any) -> bool:
    is_code = isinstance(value, ModuleType | type) or (callable(value) and not is_stateful(value))
    return not (is_code or is_array(value))
