"""What an object was made with, which its `state_dict` need not list: constants and functions.

If training replaces an object, a restarted worker has only the first one to load into. That is
right if the two have the same settings, or differ in plain values, which a snapshot can hold.
"""

import copy
import weakref
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import partial
from itertools import islice
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

from xxhash import xxh3_64_hexdigest

from samestep.core.errors import UsageError
from samestep.state.digest import array_digest
from samestep.state.outside.kinds import attributes_of, has_state_dict
from samestep.state.subclasses import text_of
from samestep.state.tensors import is_trainable
from samestep.state.tree import (
    CONTAINERS,
    FUNCTIONS,
    Flattener,
    Node,
    array_of,
    class_name,
    is_array,
    items_of,
)
from samestep.state.weak import reference

_DEEPEST, _MOST_ITEMS = 6, 200
_LARGEST_BYTES = 1 << 20  # A larger array may be a mapped data set, and is known by its shape.
_HANDLE = "torch.utils.hooks.RemovableHandle"


class Difference(NamedTuple):
    plain: dict[str, Node]  # The attributes that a restore can set.
    others: dict[str, str]  # The rest, each with a digest that is the same in every process.


class Setting(NamedTuple):
    whole: str
    functions: str
    # The value itself, if it is an object whose insides may change, such as a logger.
    same: Callable[[], Any] | None = None


def setting_of(value: Any) -> Setting:
    describer = _Describer()
    whole = _digest(describer.describe(value, _DEEPEST))
    is_shared = type(value) not in (set, *CONTAINERS) and not is_array(value)
    same = reference(value) if is_shared else None
    return Setting(whole, _digest(describer.functions), same)


def settings_of(attributes: dict[str, Any]) -> dict[str, Setting]:
    return {key: setting_of(value) for key, value in attributes.items()}


def copied(value: Any, memo: dict[int, Any]) -> Any:
    """A setting for a replacement. A file, a lock or a computed tensor is shared instead."""
    with suppress(TypeError, RuntimeError):
        value = copy.deepcopy(value, trial := dict(memo))
        memo.update(trial)
    return value


def plain_node(value: Any) -> Node:
    """The value as a snapshot holds it. None also if that takes an array, or cannot be done."""
    flat = Flattener()
    with suppress(UsageError, RecursionError):
        node = flat.flatten(value, "")
        return None if flat.arrays or flat.code else node
    return None


def difference(
    first: dict[str, Setting], attributes: dict[str, Any], saved: Collection[str] = ()
) -> Difference:
    """How the attributes differ from `first`. In the `saved` ones only functions count."""
    found = Difference({}, {})
    for key, value in attributes.items():
        old = first.get(key, Setting("", _digest([])))
        if old.same is not None and old.same() is value and value is not None:
            continue
        now = setting_of(value)
        if key in saved:
            found.others.update({key: now.functions} if now.functions != old.functions else {})
        elif now.whole == old.whole:
            continue
        elif (node := plain_node(value)) is not None or value is None:
            found.plain[key] = node
        elif now.whole != _digest("data"):
            found.others[key] = now.whole
    return found


class _Describer:
    def __init__(self) -> None:
        self.functions: list[object] = []
        self._open: set[int] = set()

    def describe(self, value: Any, depth: int) -> object:
        kind = type(value)
        if is_array(value):
            return self._array(value)
        if has_state_dict(kind):
            return "data"  # It has a place of its own.
        if isinstance(value, weakref.ref) or class_name(kind) == _HANDLE:
            return "data"  # These say how an object is tied to others, and not how it was made.
        if isinstance(value, type | ModuleType):
            return value.__name__
        if not depth or id(value) in self._open or kind.__module__.startswith("samestep."):
            return class_name(kind)
        self._open.add(id(value))
        inner = [(key, self.describe(x, depth - 1)) for key, x in islice(_in(value), _MOST_ITEMS)]
        self._open.remove(id(value))
        if kind in CONTAINERS:
            # A list of parameters is as much data as one parameter is, however long.
            is_data = inner and all(each == "data" for _, each in inner)
            return "data" if is_data else [kind.__name__, len(value), inner]
        found = [_name(value, has_parts=bool(inner)), inner]
        if kind in FUNCTIONS:
            self.functions.append(found)
        return found

    def _array(self, value: Any) -> object:
        with suppress(UsageError):
            if not is_trainable(value):
                array = array_of(value, "")
                is_small = array.nbytes <= _LARGEST_BYTES
                return array.shape, array.dtype.name, is_small and array_digest(array)
        return "data"


def _in(value: Any) -> list[tuple[Any, Any]]:
    kind = type(value)
    if kind in CONTAINERS:
        return [(key if type(key) in (str, int) else "", x) for key, x in items_of(value)]
    if kind is FunctionType:
        cells = []
        for cell in value.__closure__ or ():
            with suppress(ValueError):  # It is empty.
                cells.append(cell.cell_contents)
        return [*enumerate(cells), ("defaults", (value.__defaults__, value.__kwdefaults__))]
    if kind is MethodType:
        return [("function", value.__func__), ("self", value.__self__)]
    if kind is partial:
        return [("function", value.func), ("args", value.args), ("keywords", value.keywords)]
    return sorted(attributes_of(value).items())


def _name(value: Any, *, has_parts: bool) -> object:
    if type(value) is FunctionType:
        is_named = value.__name__ != "<lambda>"
        return value.__qualname__ if is_named else _instructions(value.__code__)
    if type(value) in (set, frozenset):
        return sorted(map(repr, value))
    return class_name(type(value)) if has_parts else text_of(value)


def _instructions(code: CodeType) -> object:
    constants = [_instructions(x) if type(x) is CodeType else x for x in code.co_consts]
    return code.co_code, code.co_names, constants


def _digest(value: object) -> str:
    return xxh3_64_hexdigest(ascii(value).encode())
