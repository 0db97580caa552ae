"""Which branches no pass can take, since an option is off and nothing turns it on."""

import ast
from argparse import Namespace
from collections.abc import Iterator, Mapping
from types import FrameType
from typing import Any

import msgspec

from samestep.state.outside.foresight.branches import Branches, Value
from samestep.state.outside.foresight.source import Source
from samestep.state.outside.kinds import is_a
from samestep.state.outside.parts.running import variables
from samestep.state.outside.relative import Place

_SET_ANY_OPTION = {"setattr", "vars", "__dict__", "__setattr__", "force_setattr"}


def options_off(frame: FrameType) -> dict[tuple[str, str], Any]:
    """By variable and attribute."""
    found = {}
    for name, value in list(variables(frame).items()):
        if type(value) is Namespace or is_a(value, msgspec.Struct):
            for key in vars(value) if type(value) is Namespace else value.__struct_fields__:
                item = getattr(value, key, True)
                if item is None or (type(item) in (bool, int) and not item):
                    found[name, key] = item
    return found


def staying_off(
    source: Source, scope: ast.AST, off: Mapping[tuple[str, str], Any], loops: list[ast.AST]
) -> Iterator[tuple[ast.AST, Any]]:
    """The reads of those whose variable no pass sets, and that nothing assigns."""
    if not off or any(source.place(x)[1] in _SET_ANY_OPTION for x in source.parents):
        return
    home = None if type(scope) is ast.Module else scope
    names = [x for x in ast.walk(scope) if type(x) is ast.Name and source.place(x)[0] is home]
    stores = [x for x in names if type(x.ctx) is not ast.Load]
    looped = {x for each in loops for x in ast.walk(each)}
    changing = {x.id for x in stores if x in looped or source.scopes[x] is not home}
    assigned = {
        x.attr for x in source.parents if type(x) is ast.Attribute and type(x.ctx) is ast.Store
    }
    for name in (x for x in names if x.id not in changing):
        match source.parents[name]:
            case ast.Attribute(_, key) as read if (name.id, key) in off:
                if key not in assigned:
                    yield read, off[name.id, key]


class Options(Branches):
    """It settles only the tests that name such an option, or call a function of one `return`."""

    def __init__(self, source: Source, rank: int, size: int, off: Mapping[ast.AST, Any]) -> None:
        super().__init__(source, rank, size, set())
        self._given, self._off = (source, rank, size, off), off
        self._arguments: dict[Place, Value] | None = None

    def _at(self, place: Place) -> Value:
        return (self._arguments or {}).get(place, Value())

    def _of(self, node: ast.AST) -> Value:
        match node:
            case _ if node in self._off:
                return Value(self._off[node])
            case ast.Call(ast.Name() as called, values) if self._arguments is None:
                if self._source.place(called) not in self._source.given:
                    return self._result_of(called, values) or super()._of(node)
        return super()._of(node)

    def _result_of(self, called: ast.Name, values: list[ast.expr]) -> Value | None:
        match self._source.named_by(called):
            case [ast.FunctionDef(_, names, [ast.Return(ast.expr() as result)], []) as function]:
                if not names.posonlyargs and ast.Starred not in map(type, values):
                    inner, pairs = Options(*self._given), zip(names.args, values, strict=False)
                    inner._arguments = {(function, x.arg): self._value(y) for x, y in pairs}
                    return inner._value(result)
        return None
