"""Finds the objects and arrays inside a value, including those that no `state_dict` lists."""

from collections.abc import Callable, Iterator
from types import ModuleType
from typing import Any, NamedTuple

from samestep.state.tensors import is_module, is_optimizer
from samestep.state.tree import CONTAINERS, child_name, is_array, is_stateful, items_of

_LONGEST_ATTRIBUTE = 10_000  # A longer container in an object is data, and is not searched.


class Content(NamedTuple):
    """An array or an object with a `state_dict`, and the place where it was found."""

    name: str
    holder: Any  # A container, or the `vars` of an object.
    key: Any
    wrapped: bool  # It is an attribute of another object, whose `state_dict` may leave it out.

    def get(self) -> Any:
        try:
            return self.holder[self.key]
        except LookupError:
            return None


def parts(value: Any, name: str = "", *, wrapped: bool = False) -> Iterator[Content]:
    """The arrays and the objects with a `state_dict` in containers and in such objects.

    It does not look into modules or optimizers, since torch lists what those hold.
    """
    return _parts(value, name, wrapped, set())


def _parts(value: Any, name: str, wrapped: bool, seen: set[int]) -> Iterator[Content]:
    if id(value) in seen:
        return
    seen.add(id(value))
    if type(value) not in CONTAINERS:
        value, wrapped = getattr(value, "__dict__", {}), True
    elif wrapped and len(value) > _LONGEST_ATTRIBUTE:
        return
    for key, item in items_of(value):
        if type(item) in CONTAINERS:
            yield from _parts(item, child_name(name, key), wrapped, seen)
        elif is_array(item) or is_stateful(item):
            yield Content(child_name(name, key), value, key, wrapped)
            if not (is_array(item) or is_module(item) or is_optimizer(item)):
                yield from _parts(item, child_name(name, key), wrapped, seen)


def array_holders(owner: Any, skipped: set[int]) -> Iterator[tuple[Any, Any]]:
    """Each container and key under which `owner` keeps an array, at any depth.

    It leaves out other objects whose ids are in `skipped`.
    """
    return _holders(owner, is_array, skipped)


def holders_of(owner: Any, value: Any) -> list[tuple[Any, Any]]:
    """Each container and key under which `owner` keeps that very value, at any depth."""
    return list(_holders(owner, lambda item: item is value, set()))


def _holders(
    owner: Any, is_wanted: Callable[[Any], bool], skipped: set[int]
) -> Iterator[tuple[Any, Any]]:
    todo, seen = [owner], skipped | {id(owner)}
    for value in todo:
        holder = value if type(value) in CONTAINERS else getattr(value, "__dict__", {})
        for key, item in items_of(holder) if len(holder) <= _LONGEST_ATTRIBUTE else ():
            if is_wanted(item):
                yield holder, key
            elif id(item) not in seen and (type(item) in CONTAINERS or _has_attributes(item)):
                seen.add(id(item))
                todo.append(item)


def _has_attributes(value: Any) -> bool:
    is_code = isinstance(value, ModuleType | type) or (callable(value) and not is_stateful(value))
    return not is_code and hasattr(value, "__dict__")
