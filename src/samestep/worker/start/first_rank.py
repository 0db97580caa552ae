"""Notes whether the program's own code reads its rank before the loop. It may then have kept it."""

import ast
import linecache
import os
import sys
from functools import cache
from traceback import walk_stack
from typing import Any

from samestep.system.own_code import is_own

_ENVIRON: Any = type(os.environ)
_PASSING_ON = "os", "collections.abc"
_PLAIN_CALLS = {"print", "int", "str", "len", "os.getenv", "os.environ.get"}
_plain_get = _ENVIRON.__getitem__
_read: list[int] = []


def watch() -> None:
    rank = int(os.environ.get("RANK", "0"))

    def get(environment: Any, name: Any) -> Any:
        if name == "RANK":
            note(rank)
        return _plain_get(environment, name)

    _ENVIRON.__getitem__ = get


def note(rank: int) -> int:
    """The caller is about to give this rank to its own caller."""
    if _ENVIRON.__getitem__ is not _plain_get:
        callers = (frame for frame, _ in walk_stack(sys._getframe(1).f_back))
        outer = (x for x in callers if x.f_globals.get("__name__") not in _PASSING_ON)
        caller = next(outer, None)
        if caller and is_own(code := caller.f_code):
            _read.extend(() if _read or _only_prints(code.co_filename, caller.f_lineno) else [rank])
    return rank


@cache
def _only_prints(file: str, line: int) -> bool:
    """Whether a rank that is read there goes only into a `print`, or into the test around one."""
    try:
        nodes = list(ast.walk(ast.parse("".join(linecache.getlines(file)))))
    except (SyntaxError, ValueError, RecursionError):
        return False
    statements = (x for x in nodes if isinstance(x, ast.stmt))
    around = [x for x in statements if x.lineno <= line <= (x.end_lineno or x.lineno)]
    on_it = [x for x in around if x.lineno == line or x is around[-1] or not hasattr(x, "body")]
    return bool(on_it) and all(map(_prints, on_it))


def _prints(statement: ast.stmt) -> bool:
    match statement:
        case ast.If(test, body, other):
            return _keeps_nothing(test) and all(map(_prints, body + other))
        case ast.Expr(ast.Call(ast.Name("print")) as call):
            return _keeps_nothing(call)
    return False


def _keeps_nothing(expression: ast.expr) -> bool:
    nodes = list(ast.walk(expression))
    calls = {ast.unparse(each.func) for each in nodes if isinstance(each, ast.Call)}
    return calls <= _PLAIN_CALLS and ast.NamedExpr not in map(type, nodes)


def as_read() -> int | None:
    return next(iter(_read), None)


def stop() -> None:
    _ENVIRON.__getitem__ = _plain_get
