"""The variables outside an optimizer that its `step` names, itself or through its helpers."""

import dis
import inspect
import sys
from contextlib import suppress
from functools import cache, partial
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

_LIBRARIES = {"numpy", "samestep", "torch", "torchao", *sys.stdlib_module_names}


def is_library(module: str | None) -> bool:
    return str(module).partition(".")[0] in _LIBRARIES


def named_by(kind: type, attributes: dict[str, Any]) -> dict[str, Any]:
    """Globals, variables of enclosing functions, and attributes of classes and modules."""
    found: dict[str, Any] = {}
    waiting, seen = [kind, *attributes.values()], set()
    owners: list[Any] = []
    names = {"step", "__call__"}

    def note(name: str, value: Any) -> None:
        found[name] = value
        waiting.append(value)

    while waiting:
        while waiting:
            if id(value := waiting.pop()) in seen:
                continue
            seen.add(id(value))
            if isinstance(value, MethodType | staticmethod | classmethod):
                waiting.append(value.__func__)
            elif isinstance(value, partial | property):
                waiting.append(value.func if isinstance(value, partial) else value.fget)
            elif isinstance(value, FunctionType):
                waiting.append(getattr(value, "__wrapped__", None))
                if not is_library(value.__globals__.get("__name__")):
                    names |= _names(value.__code__)[1]
                    for name, each in _variables(value).items():
                        note(f"{name!r} of {value.__module__}.{value.__qualname__}", each)
            elif isinstance(value, ModuleType):
                owners += [] if is_library(value.__name__) else [value]
            else:
                classes = inspect.getmro(value if isinstance(value, type) else type(value))
                owners += [x for x in classes if not is_library(x.__module__) and x not in owners]
        for owner in owners:
            for name in names & vars(owner).keys():
                if (
                    key := f"{name!r} of {getattr(owner, '__qualname__', owner.__name__)}"
                ) not in found:
                    note(key, vars(owner)[name])
    return found


def _variables(function: FunctionType) -> dict[str, Any]:
    code, module = function.__code__, function.__globals__
    found = {name: module[name] for name in _names(code)[0] if name in module}
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        with suppress(ValueError):  # It is not set yet.
            found[name] = cell.cell_contents
    return found | {"defaults": (function.__defaults__, function.__kwdefaults__)}


@cache
def _names(code: CodeType) -> tuple[frozenset[str], frozenset[str]]:
    """The names of its globals, and all its names, with those of the functions inside it."""
    own = frozenset(x.argval for x in dis.get_instructions(code) if x.opname.endswith("_GLOBAL"))
    inner = [_names(each) for each in code.co_consts if isinstance(each, CodeType)]
    return own.union(*(x for x, _ in inner)), frozenset(code.co_names).union(*(x for _, x in inner))
