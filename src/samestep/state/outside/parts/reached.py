"""The program's functions and methods to which its running code leads, and the names in them."""

import gc
import sys
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache, partial
from itertools import islice
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

from samestep.state.outside.kinds import attributes_of, is_a, is_own_code, is_scratch
from samestep.state.outside.parts import handlers, kind_of, objects
from samestep.state.outside.parts.base import Items
from samestep.state.outside.parts.process import Dotted, codes_in, dotted_names
from samestep.state.outside.plain import NOT_PLAIN, plain_node
from samestep.state.outside.saved import Saved
from samestep.state.tensors import imported_torch

IN_MODULES = -1  # In place of a frame's depth, for a name that begins with that of a module.
_MOST_VALUES = 10_000
_MOST_ITEMS = 100  # A larger container is not opened.
_OBJECTS = objects.Instance, handlers.Handler
_CALLED = FunctionType, MethodType, partial


class Use(NamedTuple):
    """Code in `file` has these names for what `scope` holds, which lies at the end of `way`."""

    depth: int
    way: Dotted
    scope: dict[str, Any]
    names: list[Dotted]
    file: str


def inside(value: Any) -> dict[str, Any]:
    """Its attributes and layers. In brackets are its items, and what else it leads to."""
    if is_scratch(value):
        return {}
    found, torch = dict(attributes_of(value)), imported_torch()
    if torch and is_a(value, torch.nn.Module):
        found |= found.get("_modules", {})
    return found | {f"[{key}]": x for key, x in _beside(value) if type(key) in (str, int)}


def _beside(value: Any) -> Iterator[tuple[Any, Any]]:
    if type(value) is FunctionType:
        for name, cell in zip(value.__code__.co_freevars, value.__closure__ or (), strict=True):
            yield from zip([name], gc.get_referents(cell), strict=False)
    elif type(value) is MethodType:
        yield "self", value.__self__
    elif type(value) is partial:
        yield from enumerate((value.func, value.args, value.keywords))
    elif is_a(value, list | tuple | dict) and (items := Items(value)).size <= _MOST_ITEMS:
        both = items.all()
        keys = both[: items.size] if is_a(value, dict) else range(items.size)
        yield from zip(keys, both[-items.size :], strict=False)
    yield from ((each.__name__, each) for each in _own_bases(_class_of(value)))


def _class_of(value: Any) -> Any:
    return value if is_a(value, type) else type(value)


class Walk:
    """It finds each object by the shortest way, which is the same in each process."""

    def __init__(self, saved: Saved) -> None:
        self._saved, self._seen = saved, set[int]()
        self._todo: list[tuple[int, Dotted, Any]] = []

    def follow(self, depth: int, way: Dotted, values: dict[str, Any]) -> None:
        for key, item in objects.named(values).items():
            if plain_node(item) is NOT_PLAIN and id(item) not in self._seen and _leads_on(item):
                self._seen.add(id(item))
                self._todo.append((depth, (*way, key), item))

    def uses(self) -> list[Use]:
        found: list[Use] = []
        for each in islice(self._todo, _MOST_VALUES):
            with suppress(Exception):  # The program's objects may be in any condition.
                found += self._visit(*each)
        return found

    def _visit(self, depth: int, way: Dotted, value: Any) -> Iterator[Use]:
        held = inside(value)
        self.follow(depth, way, held)
        if type(value) is FunctionType and is_own_code(value):
            closed = [(f"[{first}]", *rest) for first, *rest in _names_in(value.__code__)]
            yield Use(depth, way, held, closed, value.__code__.co_filename)
            yield from self._in_globals(value)
        methods = _methods(_class_of(value))
        if methods and self._saved.has(value) and (kind := kind_of(value)):
            unsaved = kind.read(value, self._saved).values
            held = {key: x for key, x in held.items() if key in unsaved}
        for method in methods:
            yield Use(depth, way, held, _of_self(method.__code__), method.__code__.co_filename)
            yield from self._in_globals(method) if is_a(value, type) else ()

    def _in_globals(self, function: FunctionType) -> Iterator[Use]:
        code, scope = function.__code__, function.__globals__
        module = str(scope.get("__name__"))
        if attributes_of(sys.modules.get(module)) is scope:
            local = {x for each in codes_in(code) for x in (*each.co_varnames, *each.co_cellvars)}
            names = [x for x in _names_in(code) if x[0] not in local and x[0] in scope]
            self.follow(IN_MODULES, (module,), {x[0]: scope[x[0]] for x in names})
            yield Use(IN_MODULES, (module,), scope, names, code.co_filename)


def _leads_on(value: Any) -> bool:
    if is_a(value, type | ModuleType):
        return is_own_code(value)
    if is_a(value, list | tuple | dict) and 0 < Items(value).size <= _MOST_ITEMS:
        return True
    return type(value) in _CALLED or type(kind_of(value)) in _OBJECTS


@lru_cache(4096)
def _own_bases(kind: type) -> list[type]:
    return list(filter(is_own_code, kind.__mro__))


@lru_cache(4096)
def _methods(kind: type) -> list[FunctionType]:
    """The program's own, but for the constructors, which have run."""
    todo = [x for base in _own_bases(kind) for k, x in vars(base).items() if k != "__init__"]
    for each in islice(todo, _MOST_VALUES):
        if type(each) in (staticmethod, classmethod):
            todo.append(each.__func__)
        elif type(each) is property:
            todo += each.fget, each.fset
        elif (wrapped := attributes_of(each).get("__wrapped__")) is not None:
            todo.append(wrapped)
    return [each for each in todo if type(each) is FunctionType and is_own_code(each)]


def _names_in(code: CodeType) -> list[Dotted]:
    return [name for each in codes_in(code) for name in dotted_names(each)]


@lru_cache(4096)
def _of_self(code: CodeType) -> list[Dotted]:
    """Each `a.b` of a `self.a.b`."""
    own = code.co_varnames[: min(code.co_argcount, 1)]
    return [name[1:] for name in _names_in(code) if name[:1] == own and name[1:]]
