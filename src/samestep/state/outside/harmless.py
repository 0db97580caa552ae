"""Shows from a function's source that one of its variables cannot change the state.

That holds in two cases. The variable only ever holds a reading of the clock, on which no state may
depend and which no replay could bring back. Or all that is computed from it ends in `print`, in
`logging`, in a bar of tqdm's, or in other such variables. Whatever the rules below do not cover
counts as a use.
"""

import ast
import builtins
import linecache
import logging
import math
import statistics
import time
from collections.abc import Iterator
from contextlib import suppress
from datetime import datetime
from functools import cache
from inspect import getattr_static
from types import CodeType, FrameType, ModuleType
from typing import Any

import numpy as np

from samestep.state.outside.kinds import is_a

CLOCKS = (
    *(time.time, time.perf_counter, time.monotonic, time.process_time),
    *(time.time_ns, time.perf_counter_ns, time.monotonic_ns, vars(datetime)["now"]),
)
_MAKE_NUMBERS = (
    *(len, sum, abs, round, float, int, str, format, math.exp, math.log, math.sqrt),
    *(np.mean, np.median, np.std, statistics.mean, statistics.median, *CLOCKS),
)
_PURE = (*_MAKE_NUMBERS, min, max, sorted)
_LOG_METHODS = {"debug", "info", "warning", "error"}
_BAR_METHODS = {"write", "set_postfix", "set_description"}
_LIST_METHODS = {"append", "clear"}
_BY_TEXT = {"eval", "exec", "locals", "globals", "f_locals", "f_globals", "__main__"}
_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef
_TRANSPARENT = (  # They run all their operands, and nothing else.
    *(ast.BinOp, ast.UnaryOp, ast.JoinedStr, ast.FormattedValue, ast.keyword),
    *(ast.Tuple, ast.List, ast.Dict, ast.Slice, ast.Subscript),
)


class Source:
    """The code that one frame is running. `variables` are the frame's own."""

    def __init__(self, frame: FrameType, variables: dict[str, Any]) -> None:
        self._values = vars(builtins) | frame.f_globals | variables
        self._line, code = frame.f_lineno, frame.f_code
        # Other modules may read a module's globals, and nothing imports the script.
        is_private = code.co_name != "<module>" or frame.f_globals.get("__name__") == "__main__"
        self._nodes, self._parents = _parsed(code, code.co_filename) if is_private else ([], {})
        self._shared, self._variables = set(code.co_freevars), variables

    def is_harmless(self, name: str) -> bool:
        bindings = list(self._bindings(name))
        is_timer = bindings and all(self._calls(value, CLOCKS) for value in bindings)
        is_timer = is_timer and name not in self._shared
        return bool(self._nodes) and bool(is_timer or self._only_shown(name, set()))

    def names_in_loops(self) -> set[str]:
        """The variables that any loop sets or appends to."""
        found = set()
        for loop in (x for x in self._nodes if isinstance(x, ast.For | ast.While)):
            for node in ast.walk(loop):
                match node:
                    case ast.Name(name, ast.Store()) | ast.Attribute(ast.Name(name), "append"):
                        found.add(name)
        return found

    def count_is_harmless(self) -> bool:
        """Of the `enumerate` in the header of the `for` that waits."""
        for node in self._nodes:
            match node:
                case ast.For(ast.Tuple([ast.Name(count), _]), ast.Call() as call) if (
                    node.lineno <= self._line <= (call.end_lineno or 0)
                    and self._calls(call, (enumerate,))
                ):
                    inner = [x for x in ast.walk(call) if self._calls(x, (enumerate,))]
                    return inner == [call] and self._only_shown(count, set())
        return False

    def _only_shown(self, name: str, assumed: set[str]) -> bool:
        if name in assumed:
            return True
        assumed.add(name)
        reads = (x for x in self._named(name) if self._is_read(x) and self._may_run(x))
        return self._is_own(name) and all(self._ends_in_text(x, assumed) for x in reads)

    def _may_run(self, node: ast.AST) -> bool:
        """False in a branch that a setting of this process rules out."""
        parent = self._parents.get(node)
        if isinstance(parent, ast.If | ast.IfExp) and node is not parent.test:
            body = parent.body if isinstance(parent, ast.If) else [parent.body]
            if self._outcome(parent.test) is (node not in body):
                return False
        return parent is None or self._may_run(parent)

    def _outcome(self, test: ast.AST) -> bool | None:
        """None unless it is the same for as long as this code runs."""
        match test:
            case ast.Name(name) if self._is_setting(name):
                return bool(self._values[name])
            case ast.Compare(
                ast.Name(name), [ast.Eq() | ast.NotEq() as op], [ast.Constant(value)]
            ) if self._is_setting(name):
                return bool(self._values[name] == value) == isinstance(op, ast.Eq)
        return None

    def _is_setting(self, name: str) -> bool:
        """Whether it has its one, plain value: it is set once, and outside any loop or function."""
        stores = [x for x in self._named(name) if not isinstance(x.ctx, ast.Load)]
        if len(stores) != 1 or len(list(self._bindings(name))) != 1 or not self._is_own(name):
            return False
        around: ast.AST = stores[0]
        while isinstance(around := self._parents[around], ast.Tuple | ast.Assign | ast.With):
            pass
        return around is self._nodes[0] and type(self._variables.get(name)) in (str, int, bool)

    def _is_own(self, name: str) -> bool:
        return name not in self._shared and not any(
            isinstance(x, ast.Global | ast.Nonlocal) and name in x.names for x in self._nodes
        )

    def _is_read(self, node: ast.Name) -> bool:
        parent = self._parents[node]
        return isinstance(node.ctx, ast.Load) or isinstance(parent, ast.AugAssign)

    def _ends_in_text(self, node: ast.AST, assumed: set[str]) -> bool:
        """Follows a value up through its expression, to the statement that takes it."""
        match parent := self._parents[node]:
            case ast.Attribute(ast.Name(name), method) if method in _LIST_METHODS:
                return self._is_fresh(name) and self._is_statement(self._parents[parent])
            case ast.Attribute(attr="item"):
                return self._ends_in_text(self._parents[parent], assumed)
            case ast.Call() if self._shows(parent):
                return True
            case ast.Call(ast.Attribute(ast.Name(name), "append")):
                return self._is_fresh(name) and self._only_shown(name, assumed)
            case ast.Call():
                return self._is_inert(parent, deep=False) and self._ends_in_text(parent, assumed)
            case ast.BoolOp() | ast.IfExp() | ast.Compare():  # It may decide what else is run.
                return self._is_inert(parent) and self._ends_in_text(parent, assumed)
            case ast.If() | ast.Assign() | ast.AugAssign() | ast.AnnAssign() | ast.Expr():
                return self._stays_in_text(parent, assumed)
        is_place = isinstance(getattr(parent, "ctx", None), ast.Store | ast.Del)
        is_passed_on = isinstance(parent, _TRANSPARENT) and not is_place
        return is_passed_on and self._ends_in_text(parent, assumed)

    def _stays_in_text(self, statement: ast.AST, assumed: set[str]) -> bool:
        """Whether it writes only to the log and to variables that are only shown."""
        match statement:
            case ast.If(_, body, orelse):
                return all(
                    self._is_inert(each) and self._stays_in_text(each, assumed)
                    for each in (*body, *orelse)
                )
            case ast.Expr(ast.Call(ast.Attribute(ast.Name(name), method))) if (
                method in _LIST_METHODS
            ):
                return self._is_fresh(name) and self._only_shown(name, assumed)
            case ast.AugAssign(ast.Name(name)):
                return self._is_fresh(name) and self._only_shown(name, assumed)
            case ast.Assign(targets):
                names = [x for each in targets for x in getattr(each, "elts", [each])]
            case ast.AnnAssign(target):
                names = [target]
            case _:
                return isinstance(statement, ast.Expr | ast.Pass)
        return all(isinstance(x, ast.Name) and self._only_shown(x.id, assumed) for x in names)

    def _is_inert(self, node: ast.AST, *, deep: bool = True) -> bool:
        """Whether running it, or not, changes nothing but the log and the variables it names."""

        def is_inert(each: ast.AST) -> bool:
            match each:
                case ast.Call(keywords=keywords) if any(x.arg in ("out", "key") for x in keywords):
                    return False
                case ast.Call(ast.Attribute(_, "item") | ast.Attribute(ast.Constant(), "format")):
                    return True
                case ast.Call(ast.Attribute(ast.Name(), method)) if method in _LIST_METHODS:
                    return self._is_statement(each)
                case ast.Call():
                    return self._shows(each) or self._calls(each, _PURE)
            return not isinstance(each, ast.NamedExpr | ast.Yield | ast.YieldFrom | ast.Await)

        return all(map(is_inert, ast.walk(node) if deep else [node]))

    def _is_statement(self, node: ast.AST) -> bool:
        return isinstance(node, ast.Call) and isinstance(self._parents[node], ast.Expr)

    def _is_fresh(self, name: str) -> bool:
        """Whether nothing else can refer to its value, so that it may be changed in place."""
        new = ast.Constant, ast.BinOp, ast.UnaryOp, ast.List
        values = list(self._bindings(name))
        return bool(values) and all(
            isinstance(value, new) or self._calls(value, _MAKE_NUMBERS) for value in values
        )

    def _bindings(self, name: str) -> Iterator[ast.AST]:
        """Each expression that is assigned to it. Where none is known, the name itself stands."""
        for node in self._nodes:
            if name in (getattr(node, field, None) for field in ("arg", "name", "asname")):
                yield from () if isinstance(node, ast.keyword) else [node]
        for node in (x for x in self._named(name) if isinstance(x.ctx, ast.Store)):
            match self._parents[node], self._parents.get(self._parents[node]):
                case ast.AugAssign(), _:
                    yield ast.Constant(0)
                case (ast.Assign([_], value) | ast.AnnAssign(value=ast.AST() as value), _):
                    yield value
                case ast.Tuple(names), ast.Assign([_], ast.Tuple(values)):
                    is_plain = not any(isinstance(x, ast.Starred) for x in (*names, *values))
                    yield values[names.index(node)] if is_plain else node
                case _:
                    yield node

    def _named(self, name: str) -> Iterator[ast.Name]:
        return (x for x in self._nodes if isinstance(x, ast.Name) and x.id == name)

    def _shows(self, call: ast.Call) -> bool:
        if isinstance(call.func, ast.Attribute) and call.func.attr in _LOG_METHODS:
            owner = self._value(call.func.value)
            return owner is logging or is_a(owner, logging.Logger)
        if isinstance(call.func, ast.Attribute) and call.func.attr in _BAR_METHODS:
            owner = self._value(call.func.value)
            return (owner if is_a(owner, type) else type(owner)).__module__.startswith("tqdm.")
        return self._calls(call, (print,))

    def _calls(self, node: ast.AST, functions: tuple[Any, ...]) -> bool:
        called = self._value(node.func) if isinstance(node, ast.Call) else None
        return any(called is each for each in functions)

    def _value(self, node: ast.AST) -> Any:
        # A builtin's name that the code also binds may mean something else later.
        name = node.id if isinstance(node, ast.Name) else ""
        is_hidden = name in vars(builtins) and any(self._bindings(name))
        return None if is_hidden else value_of(node, self._values)


def value_of(node: ast.AST, values: dict[str, Any]) -> Any:
    """What a name stands for, or a dotted one in a module or a class. None if that is unknown."""
    if isinstance(node, ast.Attribute):
        owner = value_of(node.value, values)
        return getattr_static(owner, node.attr, None) if is_a(owner, ModuleType | type) else None
    return values.get(node.id) if isinstance(node, ast.Name) else None


@cache
def _parsed(code: CodeType, file: str) -> tuple[list[ast.AST], dict[ast.AST, ast.AST]]:
    """Its nodes, and the parent of each. There are none unless the source is the code's own."""
    with suppress(SyntaxError, ValueError, StopIteration):
        root: Any = ast.parse("".join(linecache.getlines(file)))
        codes = [compile(root, file, "exec", dont_inherit=True)]
        for each in codes:
            codes += (x for x in each.co_consts if isinstance(x, CodeType))
        if code.co_name != "<module>":
            functions = (x for x in ast.walk(root) if isinstance(x, _FUNCTIONS))
            root = next(x for x in functions if _first_line(x) == code.co_firstlineno)
        nodes = list(ast.walk(root))
        if code in codes and not any(map(_reads_by_text, nodes)):
            return nodes, {child: x for x in nodes for child in ast.iter_child_nodes(x)}
    return [], {}


def _first_line(function: ast.FunctionDef | ast.AsyncFunctionDef) -> int:
    return min(each.lineno for each in (function, *function.decorator_list))


def _reads_by_text(node: ast.AST) -> bool:
    match node:
        case ast.Call(ast.Name("vars"), []):
            return True
        case ast.Attribute(attr=word):
            return word in _BY_TEXT and word != "eval"  # `model.eval()` is another matter.
        case ast.Name(word) | ast.alias(word):
            return word in _BY_TEXT
    return False
