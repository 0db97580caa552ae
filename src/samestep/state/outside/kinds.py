"""What kind of thing a value of the program's is. Finding out runs none of the program's code."""

import gc
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import lru_cache
from inspect import getattr_static
from itertools import chain, compress, starmap
from types import FunctionType, GetSetDescriptorType, MemberDescriptorType, ModuleType
from typing import Any

from samestep.system.own_code import is_own, is_own_file

_GETTERS = GetSetDescriptorType, MemberDescriptorType


def is_a(value: Any, kinds: Any) -> bool:
    """Like `isinstance`, which would ask a proxy for its `__class__`."""
    return issubclass(type(value), kinds)


def is_of(value: Any, package: str, *classes: str) -> bool:
    """Like `is_a`, for classes of a package that need not be imported."""
    named = (each for each in type(value).__mro__ if each.__name__ in classes)
    return any(str(each.__module__).partition(".")[0] == package for each in named)


def is_scratch(value: Any) -> bool:
    mark = getattr_static(value, "samestep_scratch", None)
    return mark is not None and mark is not False


def _has_state_dict(kind: type) -> bool:
    names = ("state_dict", "load_state_dict")
    return all(any(name in vars(base) for base in kind.__mro__) for name in names)


has_state_dict: Callable[[type], bool] = lru_cache(4096)(_has_state_dict)


def is_own_code(value: Any) -> bool:
    """Whether this function, class or module is the program's own, and not a library's."""
    if type(value) is FunctionType:
        return is_own(value.__code__)
    module = value if is_a(value, ModuleType) else sys.modules.get(vars(value).get("__module__"))
    file = attributes_of(module).get("__file__")
    return type(file) is str and is_own_file(file)


def attributes_of(value: Any) -> dict[str, Any]:
    """What the object itself holds, in its `__dict__` or its slots."""
    found: dict[str, Any] = {}
    # A proxy's class may put a property in its place.
    for base in type(value).__mro__:
        getter: Any = vars(base).get("__dict__")
        if type(getter) in _GETTERS:
            with suppress(AttributeError, TypeError):
                found = getter.__get__(value)
            break
    for base in type(value).__mro__:
        for name, slot in vars(base).items() if "__slots__" in vars(base) else ():
            with suppress(AttributeError):
                if type(slot) is MemberDescriptorType:
                    found = found | {name: slot.__get__(value)}
    return found


def living(is_wanted: Callable[[type], bool]) -> list[Any]:
    """The objects of the wanted classes that the garbage collector knows."""
    address = object.__hash__  # `id` would call the audit hooks, which are Python code.
    kinds = _from_all_objects(lambda objects: map(type, objects))
    by_address = dict(zip(map(address, kinds), kinds, strict=True))
    wanted = {key for key, kind in by_address.items() if is_wanted(kind)}.__contains__
    return _from_all_objects(
        lambda objects: compress(objects, map(wanted, map(address, map(type, objects))))
    )


def _from_all_objects(read: Callable[[list[Any]], Iterator[Any]]) -> list[Any]:
    """The iterator that `read` makes must run no Python code.

    The list holds the tuples that other threads are building, and a tuple that is held cannot grow.
    So it is filled, read and emptied within one call, in which no other thread can run.
    """
    objects: list[Any] = []
    fill: Iterator[Any] = filter(None, map(objects.extend, starmap(gc.get_objects, [()])))
    empty: Iterator[Any] = filter(None, map(list.clear, [objects]))
    collects = gc.isenabled()
    gc.disable()  # A collection may run finalizers.
    try:
        return list(chain(fill, read(objects), empty))
    finally:
        if collects:
            gc.enable()
