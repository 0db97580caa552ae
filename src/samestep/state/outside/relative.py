"""Finds, from the source, the counts that a program adds to `job.first_step`.

Such a count is of this process's own passes, as `i` is in `job.first_step + i`, so it starts anew.
The first step is followed through plain assignments and arguments, by name.
"""

import ast
import linecache
import sys
from collections.abc import Iterator
from functools import cache
from types import CodeType

from samestep.state.outside.frames import Span, running_frames
from samestep.state.outside.kinds import attributes_of
from samestep.state.outside.roots import Relative
from samestep.system.own_code import is_own, is_own_file

_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef
Place = tuple[ast.AST | None, str]  # A variable with its scope, or an attribute or key with none.


def _running() -> list[CodeType]:
    return [frame.f_code for frame in running_frames() if is_own(frame.f_code)]


def _follow(codes: list[CodeType]) -> set[Place]:
    """The places in their files that get the first step."""
    files = {code.co_filename: scopes_in(_source(code)) for code in codes}
    scopes = [(scope, each[0]) for each in files.values() for scope in each.values()]
    firsts: set[Place] = {(None, "first_step")}
    copies = [pair for scope, module in scopes for pair in _copies(scope, module, scopes)]
    while more := {target for target, source in copies if source in firsts} - firsts:
        firsts |= more
    return firsts


def relative_counts() -> Relative:
    """For each function of the program that is running."""
    codes = _running()
    if not any("first_step" in _source(code) for code in codes):
        return {}
    firsts = _follow(codes)
    found = {}
    for code in codes:
        own = scopes_in(_source(code))
        scope = own.get(0 if code.co_name == "<module>" else code.co_firstlineno)
        found[code] = frozenset(
            one.id
            for node in (ast.walk(scope) if scope else ())
            if scope and type(node) is ast.BinOp and type(node.op) is ast.Add
            for one, other in ((node.left, node.right), (node.right, node.left))
            if type(one) is ast.Name and place_of(other, scope, own[0]) in firsts
        )
    return found


def prints_in(code: CodeType) -> tuple[Span, ...]:
    """Where its file calls `print`, other than into a file."""
    return tuple(
        ((node.lineno, node.col_offset), (node.end_lineno or 0, node.end_col_offset or 0))
        for node in ast.walk(scopes_in(_source(code))[0])
        if type(node) is ast.Call and getattr(node.func, "id", "") == "print"
        if all(each.arg != "file" for each in node.keywords)
    )


def _copies(
    scope: ast.AST, module: ast.AST, scopes: list[tuple[ast.AST, ast.AST]]
) -> Iterator[tuple[Place, Place]]:
    """Each place that the scope gives a value, with the place from which that comes."""
    for node in nodes_of(scope):
        pairs: list[tuple[ast.AST, ast.AST]] = []
        match node:
            case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)):
                pairs += zip(targets, values, strict=False)
            case ast.Assign(targets, value):
                pairs += ((each, value) for each in targets)
            case ast.AnnAssign(target, _, ast.expr() as value) | ast.NamedExpr(target, value):
                pairs.append((target, value))
            case ast.Call(ast.Name(name) | ast.Attribute(attr=name), arguments, keywords):
                for called, home in scopes:
                    if isinstance(called, _FUNCTIONS) and _called_as(called, home) == name:
                        names = [x.arg for x in called.args.args if x.arg not in ("self", "cls")]
                        given = [*zip(names, arguments, strict=False)]
                        for key, each in given + [(x.arg or "", x.value) for x in keywords]:
                            yield (called, key), place_of(each, scope, module)
        for one, other in pairs:
            if (place := place_of(one, scope, module))[1]:
                yield place, place_of(other, scope, module)


def place_of(node: ast.AST, scope: ast.AST, module: ast.AST) -> Place:
    match node:
        case ast.Name(name):
            return scope if name in _variables(scope) else module, name
        case ast.Attribute(attr=name) | ast.Subscript(slice=ast.Constant(str(name))):
            return None, name
    return None, ""


@cache
def _called_as(function: ast.FunctionDef | ast.AsyncFunctionDef, module: ast.AST) -> str:
    classes = (x for x in ast.walk(module) if type(x) is ast.ClassDef and function in x.body)
    return next((x.name for x in classes), "") if function.name == "__init__" else function.name


@cache
def _variables(scope: ast.AST) -> set[str]:
    nodes = list(nodes_of(scope))
    stored = {x.id for x in nodes if type(x) is ast.Name and type(x.ctx) is ast.Store}
    shared = {name for x in nodes if type(x) is ast.Global for name in x.names}
    return (stored | {x.arg for x in nodes if type(x) is ast.arg}) - shared


def nodes_of(scope: ast.AST) -> Iterator[ast.AST]:
    """Without those of the functions that it defines."""
    for node in ast.iter_child_nodes(scope):
        if not isinstance(node, _FUNCTIONS):
            yield node
            yield from nodes_of(node)


def own_sources() -> dict[str, str]:
    """The text of each module of the program that has been imported, by its file."""
    modules = map(attributes_of, list(sys.modules.values()))
    files = {x: each for each in modules if type(x := each.get("__file__")) is str}
    own = (x for x in files if x.endswith(".py") and is_own_file(x))
    return {x: "".join(linecache.getlines(x, files[x])) for x in own}


def _source(code: CodeType) -> str:
    return "".join(linecache.getlines(code.co_filename))


@cache
def scopes_in(source: str) -> dict[int, ast.AST]:
    """A file's functions, by their first lines. The module itself is at 0."""
    try:
        tree = ast.parse(source)
    except (SyntaxError, ValueError):
        tree = ast.parse("")
    functions = (x for x in ast.walk(tree) if isinstance(x, _FUNCTIONS))
    return {0: tree} | {min(y.lineno for y in (x, *x.decorator_list)): x for x in functions}
