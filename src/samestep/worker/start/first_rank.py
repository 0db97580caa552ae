"""Notes whether the program, or a library, reads the rank before the loop. It may have kept it."""

import ast
import linecache
import os
import re
import sys
from collections.abc import Iterator
from functools import cache
from traceback import walk_stack
from types import FrameType
from typing import Any

from samestep.system.own_code import is_own

_ENVIRON: Any = type(os.environ)
_PASSING_ON = "os", "collections.abc"
# A Trainer tells these of each new rank, so only what they hand to the program can go stale.
_TOLD_LIBRARIES = "accelerate.", "transformers."
_GETTERS = {"process_index", "is_main_process", "is_world_process_zero", "should_save"}
_PLAIN_CALLS = {"print", "int", "str", "len", "os.getenv", "os.environ.get"}
_ASKED_FOR = re.compile(r"""(environ(\.get)?|getenv)[(\[]\s*["']RANK""")
_NAMED = re.compile(r"""(?<!\w)["']RANK["'](?! (not )?in os\.environ)""")
_plain_get, _plain_names = _ENVIRON.__getitem__, _ENVIRON.__iter__
_read: list[int] = []


def watch() -> None:
    rank = int(os.environ.get("RANK", "0"))
    # Many libraries go through all variables as they are imported. This object marks such a read.
    listed = b"RANK".decode()

    def get(environment: Any, name: Any) -> Any:
        if name == "RANK":
            note(rank, by_libraries=name is not listed or _is_picked_out(sys._getframe(1)))
        return _plain_get(environment, name)

    def names(environment: Any) -> Iterator[Any]:
        return (listed if name == "RANK" else name for name in _plain_names(environment))

    _ENVIRON.__getitem__, _ENVIRON.__iter__ = get, names


def note(rank: int, *, by_libraries: bool = True) -> int:
    """The caller is about to give this rank to its own caller."""
    if _ENVIRON.__getitem__ is not _plain_get and not _read:
        callers = (frame for frame, _ in walk_stack(sys._getframe(1).f_back))
        caller = next((each for each in callers if not _passes_on(each)), None)
        if caller and _may_keep(caller, by_libraries=by_libraries):
            _read.append(rank)
    return rank


def _is_picked_out(frame: FrameType) -> bool:
    """Whether code that may get this copy of all variables names the rank."""
    is_importer = False
    for each, _ in walk_stack(frame):
        module, file = str(each.f_globals.get("__name__")), each.f_code.co_filename
        is_importer |= file.startswith("<frozen importlib")
        is_taker = not (is_importer or module.startswith(("samestep.", *_TOLD_LIBRARIES)))
        if (is_taker or is_own(each.f_code)) and _names_rank(file):
            return True
        if module.startswith("pydantic_settings."):  # It fills fields, whatever their case.
            fields = getattr(each.f_locals.get("settings_cls"), "model_fields", None)
            if _NAMED.search(repr(fields).upper()):
                return True
    return False


@cache
def _names_rank(file: str) -> bool:
    """Other than to ask the environment itself, which is noted when it happens."""
    source = "".join(linecache.getlines(file))
    return "RANK" in source and bool(_NAMED.search(_ASKED_FOR.sub("", source)))


def _passes_on(frame: FrameType) -> bool:
    module = str(frame.f_globals.get("__name__"))
    is_getter = module.startswith(_TOLD_LIBRARIES) and frame.f_code.co_name in _GETTERS
    return is_getter or module in _PASSING_ON


def _may_keep(frame: FrameType, *, by_libraries: bool) -> bool:
    if is_own(frame.f_code):
        return not _only_prints(frame.f_code.co_filename, frame.f_lineno)
    return by_libraries and not str(frame.f_globals.get("__name__")).startswith("samestep.")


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
    _ENVIRON.__getitem__, _ENVIRON.__iter__ = _plain_get, _plain_names
