"""What the handlers of signals have set. A new process has had no signal, and keeps its own."""

import ast
import linecache
import signal
from collections.abc import Iterable
from functools import partial
from types import FrameType, FunctionType, MethodType, ModuleType
from typing import Any

from samestep.state.outside.kinds import is_a, is_own_code
from samestep.state.outside.parts.base import CONTENT, Items
from samestep.state.outside.parts.objects import Cell
from samestep.state.outside.parts.running import cells_of
from samestep.state.outside.relative import scopes_in, scopes_of
from samestep.state.outside.resolving import values_of
from samestep.state.outside.saved import Saved

_HELD = "(value)"


class Flags:
    def __init__(self, handlers: Iterable[Any]) -> None:
        """`handlers` are those that have run."""
        self._places: set[tuple[int | None, str]] = set()  # An owner's id, if known, and a word.
        self._constants: set[Any] = set(signal.valid_signals()) | {None, False}
        for handler in handlers:
            self._read(handler, (), {})

    def has(self, owner: Any, key: str, item: Any) -> bool:
        if not self._places:
            return False
        word = key.removeprefix("[")
        if type(owner) is FrameType:
            is_script = owner.f_code.co_name == "<module>"
            owner, word = (owner.f_globals, key) if is_script else (cells_of(owner).get(key), _HELD)
        if type(item) is Items:  # Passes may add to it too.
            kinds = int, str, float, type(None)
            is_all = all(is_a(each, kinds) and each in self._constants for each in item.ends())
            return is_all and (id(owner), word) in self._places
        is_flag = type(item) is bool and (None, word) in self._places
        return is_flag or (id(owner), word) in self._places

    def _read(self, function: Any, given: tuple[Any, ...], named: dict[str, Any]) -> None:
        if type(function) is partial:
            self._read(function.func, function.args + given, function.keywords | named)
        elif type(function) is MethodType:
            self._read(function.__func__, (function.__self__, *given), named)
        elif type(call := vars(type(function)).get("__call__")) is FunctionType:
            self._read(call, (function, *given), named)
        elif type(function) is FunctionType and is_own_code(function):
            code = function.__code__
            cells = dict(zip(code.co_freevars, function.__closure__ or (), strict=True))
            scope = {k: x for k, x in function.__globals__.items() if k not in code.co_varnames}
            scope |= {k: Cell().read(x, Saved({})).values[_HELD] for k, x in cells.items()}
            scope |= dict(zip(code.co_varnames, given, strict=False)) | named
            source = scopes_in("".join(linecache.getlines(code.co_filename)))
            for node in (x for each in scopes_of(code, source) for x in ast.walk(each)):
                match node:
                    case ast.Name(name, ast.Store()) if name in cells:
                        self._places.add((id(cells[name]), _HELD))
                    case ast.Name(name, ast.Store()) if name not in code.co_varnames:
                        self._places.add((id(function.__globals__), name))
                    case ast.Constant(value):
                        self._constants.add(value)
                for owner, word in _set_at(node):
                    found = (
                        vars(x) if is_a(x, ModuleType) else x for x in values_of(owner, [scope])
                    )
                    self._places.add((next(map(id, found), None), word))


def _set_at(node: ast.AST) -> list[tuple[ast.AST, str]]:
    match node:
        case (
            ast.Attribute(owner, word, ast.Store())
            | ast.Subscript(owner, ast.Constant(str(word)), ast.Store())
            | ast.Call(ast.Name("setattr"), [owner, ast.Constant(str(word)), _])
        ):
            return [(owner, word)]
        case ast.Subscript(owner, _, ast.Store()) | ast.Call(
            ast.Attribute(owner, "append" | "add")
        ):
            return [(owner, CONTENT)]
        case ast.Call(ast.Attribute(owner, "update"), values, keywords):
            keys = (x for each in values if type(each) is ast.Dict for x in each.keys)
            words = [x.value for x in keys if type(x) is ast.Constant] + [x.arg for x in keywords]
            return [(owner, str(word)) for word in words]
    return []
