"""What a function is made of, as digests that hold no address, path or line number.

They only raise suspicion. Functions that look different may compute the same thing, so a job
stops only once their results have been seen to differ. Looking never runs the program's code.
"""

import inspect
from collections.abc import Iterable, Iterator
from contextlib import suppress
from enum import Enum
from functools import partial
from itertools import chain, islice
from pathlib import PurePath
from types import (
    BuiltinFunctionType,
    CodeType,
    FunctionType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
)
from typing import Any

import numpy as np

from samestep.core.entries import digest_of
from samestep.core.errors import UsageError
from samestep.core.evaluation import Identity
from samestep.worker.own_code import is_own
from samestep.worker.state_digest import array_digest
from samestep.worker.tensors import as_array, is_tensor

# The walk must cost little beside an evaluation, whatever the function can reach.
_DEPTH = 4
_MAX_ITEMS = 64
_MAX_ELEMENTS = 1 << 14
_PLAIN = type(None), bool, int, float, complex, str, bytes, range, slice, PurePath, np.generic


def identify(function: object) -> Identity:
    reached = _reach(function)
    codes = [each.__code__ for each in reached if type(each) is FunctionType]
    # No code names a torch module's mode, though every call of the module reads it.
    names = sorted({name for code in codes if is_own(code) for name in _names(code)} | {"training"})
    describer = _Describer(names)
    return Identity(
        code=digest_of([_instructions(code) for code in codes]),
        values=digest_of([describer.describe(each, _DEPTH) for each in reached]),
        name=codes[0].co_qualname if codes else type(function).__name__,
    )


def _reach(function: object) -> list[object]:
    """The function, what it is bound to, and so on through each of those that can be called."""
    reached, seen = [function], set()
    for each in reached:
        if id(each) not in seen:
            seen.add(id(each))
            reached.extend(_bindings(each))
    return reached


def _bindings(value: Any) -> Iterator[object]:
    kind = type(value)
    if issubclass(kind, partial):
        yield from (value.func, *value.args, *value.keywords, *value.keywords.values())
    elif kind is MethodType:
        yield from (value.__func__, value.__self__)
    elif kind is FunctionType:
        yield from (*(value.__defaults__ or ()), *(value.__kwdefaults__ or {}).values())
        for cell in value.__closure__ or ():
            with suppress(ValueError):  # The variable has yet to be assigned.
                yield cell.cell_contents
        if is_own(value.__code__):
            scope = value.__globals__
            yield from (scope[name] for name in _names(value.__code__) if name in scope)
    elif callable(value) and not issubclass(kind, type):
        for name in "__call__", "forward", "__wrapped__":
            if type(found := inspect.getattr_static(value, name, None)) is FunctionType:
                yield found


def _names(code: CodeType) -> Iterator[str]:
    """Of the globals and attributes that it mentions."""
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _names(constant)


def _instructions(value: object) -> object:
    if isinstance(value, CodeType):
        return value.co_code, value.co_names, [_instructions(each) for each in value.co_consts]
    return sorted(map(_spelled, value)) if isinstance(value, frozenset) else _spelled(value)


def _spelled(value: object) -> str:
    return hex(value) if type(value) is int else ascii(value)  # Decimal digits have a limit.


class _Describer:
    """Describes plain data, and those attributes of objects that have one of the `names`."""

    def __init__(self, names: list[str]) -> None:
        self._names = names
        self._seen: dict[tuple[int, int], object] = {}  # Kept alive, so that no id is reused.

    def describe(self, value: Any, depth: int) -> object:
        kind = type(value)
        if issubclass(kind, Enum):
            return value._name_
        if issubclass(kind, _PLAIN):
            return _spelled(value[:_MAX_ELEMENTS] if kind in (str, bytes) else value)
        if kind is list and {"append", "extend"}.intersection(self._names):
            return None  # It collects results, so a repeated part would show in it twice.
        if not depth or (id(value), depth) in self._seen:
            return None
        self._seen[id(value), depth] = value
        if kind is np.ndarray or is_tensor(value):
            return _sample(value)
        if kind is FunctionType:
            return _instructions(value.__code__)
        if issubclass(kind, (BuiltinFunctionType, np.ufunc, type, ModuleType)):
            return value.__name__
        if issubclass(kind, dict):
            return self._each(chain.from_iterable(dict.items(value)), depth)
        for container in list, tuple, set, frozenset:
            if issubclass(kind, container):
                return container.__len__(value), self._each(container.__iter__(value), depth)
        found = (inspect.getattr_static(value, name, None) for name in self._names)
        return kind.__qualname__, [self.describe(_read(each, value), depth - 1) for each in found]

    def _each(self, values: Iterable[object], depth: int) -> object:
        return [self.describe(each, depth - 1) for each in list(islice(values, _MAX_ITEMS))]


def _read(attribute: object, owner: object) -> object:
    """Slots are the only descriptors that can be read without running any code."""
    if type(attribute) is MemberDescriptorType:
        with suppress(AttributeError):
            return attribute.__get__(owner)
    return attribute


def _sample(value: Any) -> int | None:
    try:
        array = as_array(value)
    except UsageError:
        return None
    return array_digest(array.flat[:_MAX_ELEMENTS])
