"""Tells which unknown libraries the program only sends things to, as it does to a logger.

Nothing that comes out of one reaches training, so what a call has left in it is no loss.
See journal/bugs/output-taken-for-a-lost-effect.md.
"""

import ast
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property

from samestep.state.outside.effects.calls import Calls, Library, Own
from samestep.state.outside.effects.libraries import is_output, may_be_an_outlet, package_of
from samestep.state.outside.effects.loop import Loop
from samestep.state.outside.effects.source import Source, last_word
from samestep.state.outside.relative import Place


class _Escapes(Exception):
    """The source does not show that a value ends in output."""


class Outlets:
    def __init__(self, source: Source, loop: Loop, calls: Calls) -> None:
        self._source, self._loop, self._calls = source, loop, calls
        self._verdicts: dict[str, bool] = {}

    def __contains__(self, name: object) -> bool:
        """`name` is that of a library's function."""
        if not may_be_an_outlet(str(name)):
            return False
        if (package := package_of(str(name))) not in self._verdicts:
            self._verdicts[package] = self._ends_in_output(package)
        return self._verdicts[package]

    def _ends_in_output(self, package: str) -> bool:
        todo = [x for x in self._uses[package] if self._loop.may_run(x) or self._is_handed_on(x)]
        seen = set(todo)
        try:
            for node in todo:
                more = set(self._onward(node)) - seen
                todo += more
                seen |= more
        except _Escapes:
            return False
        return bool(todo)

    @cached_property
    def _uses(self) -> dict[str, list[ast.AST]]:
        """The names and attributes that stand for something of each package."""
        found = defaultdict(list)
        for node in filter(_is_read, self._source.nodes):
            for each in self._calls.meanings(node):
                if isinstance(each, Library | Own):
                    name = each.name if isinstance(each, Library) else type(each.value).__module__
                    found[package_of(str(name))].append(node)
        return found

    @cached_property
    def _takers(self) -> dict[ast.AST, list[Place]]:
        found = defaultdict(list)
        for place, values in self._source.given.items():
            for value in values:
                found[value].append(place)
        return found

    def _is_handed_on(self, node: ast.AST) -> bool:
        """What gets it before the loop may read it in a pass."""
        parent = self._source.parents[node]
        return type(parent) is not ast.Attribute and getattr(parent, "func", None) is not node

    def _onward(self, node: ast.AST) -> Iterator[ast.AST]:
        """The expressions that get this one's value."""
        parent = self._source.parents[node]
        match self._source.parents[parent] if type(parent) is ast.keyword else parent:
            case ast.Expr(ast.Call(ast.Attribute(owner, "append" | "extend" | "update"))) if (
                self._is_a_literal(owner)
            ):
                yield from self._reads(self._source.place_of(owner))
            case ast.Expr() if self._is_output(parent):
                pass
            case ast.If(_, body, rest) if all(map(self._is_output, [*body, *rest])):
                pass
            case ast.Compare(_, [ast.Is() | ast.IsNot()], [ast.Constant(None)]) if _is_a_variable(
                node
            ):
                pass
            case ast.arg() | ast.withitem(_, None):
                pass
            case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()) as target:
                if target.value is not node:
                    raise _Escapes
            case ast.Assign([name]) | ast.AnnAssign(name) | ast.withitem(_, ast.expr() as name):
                yield from self._reads(self._place_set_by(name))
            case ast.Return():
                yield from self._calls_of(self._source.scope_of(node))
            case ast.Call(function) if node in self._takers and not self._libraries(function):
                yield from (x for place in self._takers[node] for x in self._reads(place))
            case ast.Lambda() | ast.Yield() | ast.YieldFrom() | ast.NamedExpr():
                raise _Escapes
            case ast.Call(function) if function is not node and self._is_own(function):
                raise _Escapes
            case ast.expr() | ast.comprehension() as outer:
                yield outer
            case _:
                raise _Escapes

    def _place_set_by(self, target: ast.AST) -> Place:
        is_an_item = type(target) is ast.Subscript and self._is_a_literal(target.value)
        if is_an_item or _is_a_variable(target):
            return self._source.place_of(target)
        raise _Escapes

    def _is_a_literal(self, node: ast.AST) -> bool:
        """Such a container gets another name only from this one."""
        given = self._source.given.get(self._source.place_of(node), ())
        return type(node) is ast.Name and any(type(x) in (ast.Dict, ast.List) for x in given)

    def _reads(self, place: Place) -> list[ast.AST]:
        """If nothing reads a result, then a library does, or the call was made for its effect."""
        reads = filter(_is_read, self._source.mentions.get(place[1], ()))
        if found := [x for x in reads if self._source.place_of(x) == place]:
            return found
        raise _Escapes

    def _calls_of(self, function: ast.AST) -> list[ast.AST]:
        name = getattr(function, "name", "")
        uses = [x for x in self._reads((None, name)) if function not in self._source.around(x)]
        if not uses or name == "forward" or "__" in name or any(map(self._is_handed_on, uses)):
            raise _Escapes
        return [self._source.parents[each] for each in uses]

    def _libraries(self, function: ast.AST) -> list[str]:
        return [each.name for each in self._calls.meanings(function) if type(each) is Library]

    def _is_own(self, function: ast.AST) -> bool:
        return any(isinstance(each, ast.AST) for each in self._calls.meanings(function))

    def _may_fill_a_buffer(self, call: ast.Call) -> bool:
        """What goes to a file in memory may be read back."""
        writes = last_word(call.func).startswith(("write", "dump", "save"))
        has_one = any(self._source.mentions.get(each) for each in ("StringIO", "BytesIO"))
        return has_one and (writes or any(each.arg == "file" for each in call.keywords))

    def _is_output(self, statement: ast.AST) -> bool:
        match statement:
            case ast.Expr(ast.Call() as call) if self._may_fill_a_buffer(call):
                return False
            case ast.Expr(ast.Call(function)) if not self._is_own(function):
                if names := self._libraries(function):
                    return all(is_output(each, last_word(function)) for each in names)
                return last_word(function) in ("print", "write", "write_text")
        return type(statement) is ast.Raise


def _is_a_variable(node: ast.AST) -> bool:
    return type(node) is ast.Name or (
        type(node) is ast.Attribute and last_word(node.value) == "self"
    )


def _is_read(node: ast.AST) -> bool:
    return isinstance(node, ast.Name | ast.Attribute) and type(node.ctx) is ast.Load
