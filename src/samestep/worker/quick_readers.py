"""For each object that a search has compared, a call that reads the parts which had not changed.

It gives the same items only while those parts are the same, and the object has no new one.
`by_parts` does that for any kind. The others are quicker ways for the common kinds.
"""

import gc
import logging
import sys
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable
from functools import partial
from inspect import getattr_static
from itertools import chain, repeat
from operator import attrgetter, call
from types import FrameType, FunctionType, GetSetDescriptorType, MemberDescriptorType
from typing import Any
from weakref import ref

from samestep.state.outside.census import Bulk, Census, Known, Opened, Path, leaves_of, parts_of
from samestep.state.outside.changes import Compared
from samestep.state.outside.hooks import HAVE_GLOBAL_HOOKS
from samestep.state.outside.interpreter import ABSENT
from samestep.state.outside.kinds import attributes_of, has_state_dict, is_a
from samestep.state.outside.parts import containers, held, objects, process, running
from samestep.state.outside.parts.base import CONTENT, PLACE
from samestep.state.outside.samples import Sampler
from samestep.state.outside.saved import Saved
from samestep.state.tensors import is_module

Reader = Callable[[Any], Iterable[Any]]

_OF_FUNCTION = attrgetter("__closure__", "__defaults__", "__kwdefaults__", "__globals__")
_HOOKS = attrgetter("_backward_hooks", "_post_accumulate_grad_hooks")
_NAMESPACES = objects.Instance, objects.Class, objects.Function, objects.Weight


class Readers:
    def __init__(self, census: Census) -> None:
        self._census, self._no_state = census, Saved({})

    def begin(self) -> None:
        """Call before each round of readings."""
        self._sampler = Sampler(self._no_state)

    def of(self, compared: list[Compared]) -> list[tuple[Any, Known | None, Reader]]:
        """Each comes after those that lead to its object. One with no object reads by itself."""
        batch = _Attributes()
        found = [(x.value, x.known, read) for x in compared if (read := self._reader(x, batch))]
        modules = (sys.modules[name] for name in HAVE_GLOBAL_HOOKS if name in sys.modules)
        hooks = [vars(x)[key] for x in modules for key in _tables_of_hooks(vars(x))]
        handlers = vars(logging)["_handlerList"]
        # Only by these can the roots that have no object gain a part, or lead to more.
        return [
            (None, None, lambda _: [*map(len, (sys.modules, *hooks)), *handlers]),
            (None, None, batch.read),
            *found,
        ]

    def _reader(self, compared: Compared, batch: "_Attributes") -> Reader | None:
        value, known, parts, changed = compared
        kind, same = known.kind, [key for key in parts.values if key not in changed]
        by_parts = partial(self._by_parts, known, frozenset(changed))
        if value is None:
            return None
        if any(type(known.marks.get(key)) is Bulk for key in same):
            return by_parts
        if type(kind) is process.Process:  # A logger's level makes no keeper.
            return lambda x: sorted(kind.changed(x, with_loggers=False))
        if type(kind) is running.Frame and parts.values.get(running.LOOPS) == ():
            has_operands = any(key.startswith(running.OPERAND) for key in parts.values)
            return by_parts if has_operands else partial(_variables, same, parts.skipped)
        if type(kind) is objects.Globals:
            return partial(_entries, same)
        if type(kind) is objects.Weight and not parts.values:
            return None  # The batch has a layer's. Any other is all in the state.
        if type(kind) in _NAMESPACES:
            same += (key for key, x in parts.passages.items() if has_state_dict(type(x)))
            if _has_plain_attributes(value):
                batch.add(value, same)
                return None
            return lambda x: _entries(same, attributes_of(x))
        if type(kind) in (objects.Cell, objects.Bound, objects.Module):
            return None if changed else gc.get_referents
        if type(kind) is containers.Container and type(value) in (list, deque, dict, defaultdict):
            if not changed:
                return (lambda x: [*x, *x.values()]) if is_a(value, dict) else iter
            # A new key is a new part, even where the keys are named already.
            keys = [key[1:] for key in same if key.startswith("[")]
            return None if CONTENT in changed else lambda x: [*x, *map(x.get, keys)]
        if isinstance(kind, held.Object) and not any(x.endswith(held.NATIVE) for x in same):
            owners = kind.owners(value)
            if all(map(_has_plain_attributes, owners.values())):
                for at, each in owners.items():
                    batch.add(each, [x for x in attributes_of(each) if f"{at}{x}" not in changed])
                return None
        has_no_other = not (same or parts.passages) and (CONTENT in changed or PLACE in changed)
        return None if has_no_other else by_parts

    def _by_parts(self, known: Known, changed: Collection[str], value: Any) -> list[Any]:
        assert known.kind is not None
        parts = parts_of(value, known.kind, self._no_state)
        found: list[Any] = [not known.form or known.kind.form(value) == known.form[1]]
        for key, item in (parts.values | parts.passages).items():
            if key in changed:
                continue
            found.append(key)
            if type(known.marks.get(key)) is Bulk or (leaves := leaves_of(item)) is None:
                found.append(self._sampler.digest(item, self._path_of))
            else:
                found += (ascii(x) if type(x) is Opened else x for _, x in leaves)
        return found

    def _path_of(self, value: Any) -> Path | None:
        return known.path if (known := self._census.at_address(id(value))) else None


class _Attributes:
    """Reads those of many objects with no Python code for each, since a model has hundreds."""

    def __init__(self) -> None:
        self._objects: list[ref[Any]] = []
        self._functions: list[ref[Any]] = []
        self._keys, self._tables = _Places(), _Places()  # In the objects' dicts,
        self._buffers, self._weights = _Places(), _Places()  # and in torch's tables there.

    def add(self, value: Any, parts: Collection[str]) -> None:
        at, table = len(self._objects), attributes_of(value)
        self._objects.append(ref(value))
        self._functions += [ref(value)] * (type(value) is FunctionType)
        self._keys.add(at, (key for key in parts if key in table))
        self._tables.add(at, _tables_of_hooks(table))
        if is_module(value):
            at = len(self._tables.keys)
            self._tables.add(len(self._objects) - 1, ("_buffers", "_parameters", "_modules"))
            self._buffers.add(at, (x for x in table["_buffers"] if x + objects.BUFFER in parts))
            self._weights.add(at + 1, (k for k, x in table["_parameters"].items() if x is not None))

    def read(self, _: object) -> list[Any]:
        dicts = _dicts_of(map(call, self._objects))
        tables = self._tables.read(dicts)
        weights = self._weights.read(tables)
        hooks = filter(None, chain.from_iterable(map(_HOOKS, weights)))
        sizes = map(len, chain(dicts, tables, _dicts_of(weights), hooks))
        return [
            hash(tuple(sizes)),
            *self._keys.read(dicts),
            *self._buffers.read(tables),
            *weights,
            *chain.from_iterable(map(_OF_FUNCTION, map(call, self._functions))),
        ]


class _Places:
    """Keys, each with the place of its dict in a list."""

    def __init__(self) -> None:
        self.keys: list[str] = []
        self._dicts: list[int] = []

    def add(self, at: int, keys: Iterable[str]) -> None:
        self.keys += keys
        self._dicts += [at] * (len(self.keys) - len(self._dicts))

    def read(self, dicts: list[Any]) -> list[Any]:
        return list(map(dict.__getitem__, map(dicts.__getitem__, self._dicts), self.keys))


def _dicts_of(values: Iterable[Any]) -> list[Any]:
    return list(map(object.__getattribute__, values, repeat("__dict__")))


def _has_plain_attributes(value: Any) -> bool:
    """Whether it may have a weak reference, and has all of them in a dict that no code guards."""
    table, kind = attributes_of(value), type(value)
    getter = next((vars(x)["__dict__"] for x in kind.__mro__ if "__dict__" in vars(x)), None)
    is_plain = type(getter) in (GetSetDescriptorType, MemberDescriptorType) and type(table) is dict
    has_slots = any(getattr_static(each, "__slots__", ()) for each in kind.__mro__)
    return is_plain and bool(kind.__weakrefoffset__) and not has_slots


def _tables_of_hooks(table: dict[Any, Any]) -> list[str]:
    names = (x for x in table if type(x) is str and x.endswith("_hooks") and "state_dict" not in x)
    return [name for name in names if is_a(table[name], dict)]


def _entries(keys: list[str], table: Any) -> list[Any]:
    return [len(table), *map(table.get, keys, repeat(ABSENT))]


def _variables(keys: list[str], temporaries: Collection[str], frame: FrameType) -> list[Any]:
    table = running.variables(frame)
    return [len(table.keys() - temporaries), *map(table.get, keys, repeat(ABSENT))]
