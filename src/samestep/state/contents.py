"""Finds the objects and arrays inside a value, including those that no `state_dict` lists."""

from collections.abc import Iterator
from typing import Any, NamedTuple

from samestep.state.holders import LONGEST_ATTRIBUTE
from samestep.state.tensors import is_module, is_optimizer
from samestep.state.tree import CONTAINERS, child_name, is_array, is_stateful, items_of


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
    elif wrapped and len(value) > LONGEST_ATTRIBUTE:
        return
    for key, item in items_of(value):
        if type(item) in CONTAINERS:
            yield from _parts(item, child_name(name, key), wrapped, seen)
        elif is_array(item) or is_stateful(item):
            yield Content(child_name(name, key), value, key, wrapped)
            if not (is_array(item) or is_module(item) or is_optimizer(item)):
                yield from _parts(item, child_name(name, key), wrapped, seen)
