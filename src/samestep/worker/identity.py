"""A function's code, as a digest that holds no address, path or line number.

It only raises suspicion. Functions that look different may compute the same thing, so a job stops
only once their results have been seen to differ. Looking never runs the program's code.
"""

import inspect
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from types import CodeType, FunctionType, MethodType
from typing import Any

from samestep.core.entries import digest_of
from samestep.worker.own_code import is_own


def identify(function: object) -> tuple[int, str]:
    """The digest of all the code that it is bound to, and a name for messages."""
    codes = [each.__code__ for each in _reach(function) if type(each) is FunctionType]
    name = codes[0].co_qualname if codes else type(function).__name__
    return digest_of([_instructions(code) for code in codes]), name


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
