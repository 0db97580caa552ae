"""Shows from the program's source that an attribute only ever holds readings of the clock.

No state may depend on those, and no replay could bring them back. Nothing says which object an
assignment reaches, so every assignment to that name counts, in all of the program's own modules.
"""

import ast
import linecache
import sys
from functools import cache
from typing import Any

from samestep.state.outside.harmless import CLOCKS, value_of
from samestep.system.own_code import is_own_file

Assignments = dict[str, list[ast.AST]]


def is_timer(attribute: str) -> bool:
    """It may also hold sums and differences of readings, which `__init__` may begin at 0."""
    try:
        found = [(_assignments(tree), names) for tree, names in own_sources()]
    except (SyntaxError, ValueError):
        return False

    def holds_time(name: str, assumed: set[str]) -> bool:
        values = [(x, names) for assigned, names in found for x in assigned.get(name, ())]
        has_clock = any(_is_reading(x, names) for each, names in values for x in ast.walk(each))
        return has_clock and all(is_time(x, names, assumed | {name}) for x, names in values)

    def is_time(node: ast.AST, names: dict[str, Any], assumed: set[str]) -> bool:
        match node:
            case ast.BinOp(left, ast.Add() | ast.Sub(), right):
                return is_time(left, names, assumed) and is_time(right, names, assumed)
            case ast.Attribute(attr=name, ctx=ast.Load()):
                return name in assumed or holds_time(name, assumed)
        return _is_reading(node, names)

    return holds_time(attribute, set())


def own_sources() -> list[tuple[ast.AST, dict[str, Any]]]:
    """The program's own modules, parsed, each with its globals."""
    modules = [getattr(each, "__dict__", {}) for each in list(sys.modules.values())]
    files = [(each.get("__file__"), each) for each in modules]
    own = [(x, names) for x, names in files if type(x) is str and x.endswith(".py")]
    return [(_parsed(file), names) for file, names in own if is_own_file(file)]


@cache
def _parsed(file: str) -> ast.AST:
    return ast.parse("".join(linecache.getlines(file)))


def _is_reading(node: ast.AST, names: dict[str, Any]) -> bool:
    called = value_of(node.func, names) if isinstance(node, ast.Call) else None
    return any(called is each for each in CLOCKS)


def _pairs(node: ast.AST) -> list[tuple[ast.expr, ast.expr]]:
    """The targets of an assignment, each with its value."""
    match node:
        case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)):
            is_plain = not any(isinstance(x, ast.Starred) for x in (*targets, *values))
            return list(zip(targets, values, strict=False)) if is_plain else []
        case ast.Assign(targets, value):
            return [(each, value) for each in targets]
        case ast.AugAssign(target, _, value) | ast.AnnAssign(target, _, ast.expr() as value):
            return [(target, value)]
    return []


@cache
def _assignments(tree: ast.AST) -> Assignments:
    """By attribute, each value that is assigned to it. Where none is known, the target stands."""
    nodes = list(ast.walk(tree))
    beginnings = [x for x in nodes if isinstance(x, ast.FunctionDef) and x.name == "__init__"]
    first = {statement for each in beginnings for statement in each.body}
    values: dict[ast.AST, ast.AST | None] = {}
    for node in nodes:
        for target, given in _pairs(node):
            is_zero = node in first and isinstance(given, ast.Constant) and given.value == 0
            values[target] = None if is_zero else given
    found: Assignments = {}
    for node in nodes:
        match node:
            case ast.Attribute(_, name, ast.Store() | ast.Del()) if value := values.get(node, node):
                found.setdefault(name, []).append(value)
    return found
