"""Reads from the source of the program's `for` loop what it does with its variables.

A *path* is a variable, or an attribute of one, such as `self.best`. The answers are estimates: the
analysis does not look inside the functions that the loop calls.
"""

import ast
import linecache
import re
import sys
import traceback
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from types import FrameType
from typing import Any, Self

from samestep.system.own_code import is_own

Path = tuple[str, ...]
MISSING: Any = object()

_COUNTERS = "islice", "enumerate", "zip"
_LOGGING = re.compile(
    r"print|log|info|debug|warn|report|write|flush|append|extend|add_|set_postfix|set_desc|sleep"
)


class LoopSource:
    def __init__(self, frame: FrameType, scope: ast.AST, loop: ast.For) -> None:
        self._frame, self._scope, self._loop = frame, scope, loop
        self._fresh = _set_before_use(loop)

    @classmethod
    def of_waiting_loop(cls) -> Self | None:
        """The program's innermost `for` that is waiting for this call, if there is one."""
        frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
        frame = next((each for each in frames if is_own(each.f_code)), None)
        with suppress(SyntaxError, ValueError):
            source = linecache.getlines(frame.f_code.co_filename) if frame else []
            todo: list[tuple[ast.AST, ast.AST]] = [(tree := ast.parse("".join(source)), tree)]
            for scope, node in todo:
                if isinstance(node, ast.For) and frame and frame.f_lineno in _header_lines(node):
                    return cls(frame, scope, node)
                inner = node if isinstance(node, ast.FunctionDef) else scope
                todo += [(inner, child) for child in ast.iter_child_nodes(node)]
        return None

    def value(self, path: Path) -> Any:
        """What the path holds now, or `MISSING`. Looking runs none of the program's code."""
        name, *attributes = path
        value = self._frame.f_locals.get(name, self._frame.f_globals.get(name, MISSING))
        for attribute in attributes:
            value = getattr(value, "__dict__", {}).get(attribute, MISSING)
        return value

    def variables(self) -> set[Path]:
        return {(name,) for name in self._frame.f_globals | dict(self._frame.f_locals)}

    def read_afterwards(self) -> set[Path]:
        """The paths that may carry a value from step to step, for the code after the loop."""
        later = (x for x in ast.walk(self._scope) if _line(x) > (self._loop.end_lineno or 0))
        first_uses: dict[Path, ast.expr_context] = {}
        for node in sorted(later, key=_line):
            if isinstance(node, ast.Name | ast.Attribute) and (path := _path(node)):
                first_uses.setdefault(path, node.ctx)
        assigned = self._fresh | {
            path for path, use in first_uses.items() if not isinstance(use, ast.Load)
        }
        return {path for path in first_uses if path not in assigned and path[:1] not in assigned}

    def deciding(self, is_saved: Callable[[Path], bool]) -> set[Path]:
        """The paths on which the state, the loop's end or some action other than logging depends.

        It leaves out paths that each pass of the loop sets before reading them, and paths that the
        loop copies into the state.
        """
        deciding: set[Path] = set()
        copied: set[Path | None] = set()
        sources: defaultdict[Path, set[Path]] = defaultdict(set)
        for statement, conditions in _statements(self._loop.body, set()):
            used = _paths(statement)
            if isinstance(statement, ast.Assign | ast.AugAssign | ast.AnnAssign):
                for target in _targets(statement):
                    sources[target] |= used | conditions
                    if is_saved(target):
                        deciding |= used | conditions
                        copied.add(
                            _path(statement.value) if isinstance(statement, ast.Assign) else None
                        )
            elif isinstance(statement, ast.Expr) and isinstance(statement.value, ast.Call):
                if not _LOGGING.search(ast.unparse(statement.value.func).lower()):
                    may_train = any(
                        map(is_saved, used)
                    )  # Otherwise it may only be keeping records.
                    deciding |= conditions | (used if may_train else set())
            elif isinstance(statement, ast.Break | ast.Continue | ast.Return | ast.Raise):
                deciding |= conditions
        todo = list(deciding)
        for path in todo:
            todo += sources[path] - deciding
            deciding |= sources[path]
        return {path for path in deciding - copied if not {path, path[:1]} & self._fresh}

    def counters(self, deciding: set[Path]) -> list[str]:
        """The calls around the loop that count its passes, and start again in a new worker."""
        calls = (x.func for x in ast.walk(self._loop.iter) if isinstance(x, ast.Call))
        called = [path[-1] for each in calls if (path := _path(each)) and path[-1] in _COUNTERS]
        return [name for name in called if name != "enumerate" or _index(self._loop) in deciding]


def _statements(body: Iterable[ast.AST], around: set[Path]) -> Iterator[tuple[ast.AST, set[Path]]]:
    """Each simple statement, with the paths in the conditions under which it runs."""
    for node in body:
        blocks = [
            x for x in ast.iter_child_nodes(node) if isinstance(x, ast.stmt | ast.ExceptHandler)
        ]
        if not blocks:
            yield node, around
        elif not isinstance(node, ast.FunctionDef | ast.ClassDef):
            test = getattr(node, "test", None) or getattr(node, "iter", None)
            yield from _statements(blocks, around | (_paths(test) if test else set()))


def _set_before_use(loop: ast.For) -> set[Path]:
    """The paths that no pass reads before it has set them, so that they carry nothing over."""
    fresh = _paths(loop.target, ast.Store) - {_index(loop)}
    carried: set[Path] = set()

    def visit(block: Iterable[ast.AST], known: set[Path]) -> set[Path]:
        for node in block:
            children = list(ast.iter_child_nodes(node))
            inner = [x for x in children if isinstance(x, ast.stmt | ast.ExceptHandler)]
            own = [x for x in children if x not in inner]
            read = set().union(*map(_paths, own))
            read.update(_targets(node) if isinstance(node, ast.AugAssign) else ())
            carried.update(read - known)
            known = known.union(*(_paths(each, ast.Store) for each in own))
            after = visit(inner, known)
            known = after if isinstance(node, ast.With | ast.Try) else known
        return known

    return visit(loop.body, fresh) - carried


def _index(loop: ast.For) -> Path | None:
    is_counted = "enumerate(" in ast.unparse(loop.iter)
    return _path(loop.target.elts[0]) if is_counted and isinstance(loop.target, ast.Tuple) else None


def _targets(statement: ast.Assign | ast.AugAssign | ast.AnnAssign) -> Iterator[Path]:
    """The paths that the statement assigns to. For `a[i] = ...`, that is `a`."""
    todo: list[ast.expr] = []
    todo += statement.targets if isinstance(statement, ast.Assign) else [statement.target]
    for node in todo:
        if isinstance(node, ast.Tuple | ast.List):
            todo += node.elts
        elif isinstance(node, ast.Subscript):
            todo.append(node.value)
        elif path := _path(node):
            yield path


def _paths(node: ast.AST, use: type = ast.Load) -> set[Path]:
    found = (x for x in ast.walk(node) if isinstance(x, ast.Name | ast.Attribute))
    return {path for each in found if isinstance(each.ctx, use) and (path := _path(each))}


def _path(node: ast.AST | None) -> Path | None:
    if isinstance(node, ast.Attribute) and (owner := _path(node.value)):
        return *owner, node.attr
    return (node.id,) if isinstance(node, ast.Name) else None


def _header_lines(loop: ast.For) -> range:
    return range(loop.lineno, (loop.iter.end_lineno or loop.lineno) + 1)


def _line(node: ast.AST) -> int:
    return getattr(node, "lineno", 0)
