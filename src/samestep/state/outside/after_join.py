"""Finds, from the source, what the program has computed from its state between `join` and its loop.

`join` returns with the restored state, so in a resumed worker such a value is not the one that the
unbroken run has. It never changes, and is saved all the same. What also comes from the first step
or the clock belongs to its process, and is left alone.

The statements are followed into the program's own functions, with the values that names have now.
`copies.py` finds arrays by their values, and needs no source.
"""

import ast
import linecache
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from enum import Flag, auto
from functools import cache, partial
from inspect import getattr_static
from types import CodeType, FrameType, FunctionType
from typing import Any

from samestep.state.outside.copies import Copies
from samestep.state.outside.frames import running_frames
from samestep.state.outside.interpreter import ABSENT
from samestep.state.outside.kinds import attributes_of, is_a
from samestep.state.outside.parts import is_ours
from samestep.state.outside.parts.running import variables
from samestep.state.outside.plain import NOT_PLAIN, plain_node
from samestep.state.outside.samples import Sampler
from samestep.state.outside.saved import Saved
from samestep.system.own_code import is_own

_FORMS = {"shape", "ndim", "dtype", "device", "numel", "zeros_like", "ones_like", "empty_like"}
_WRITES = {"append", "extend", "update", "copy_", "load_state_dict"}
_DEFINITIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef
_RESULT = ast.Name("(result)")  # Stands for what a call has returned.
_DEEPEST, _MOST_CALLS = 4, 200


class Source(Flag):
    NONE = 0
    STATE = auto()
    PROCESS = auto()
    FIRST_STEP = auto()
    RANK = auto()
    SIZE = auto()


_OF_THE_JOB = {
    "first_step": Source.PROCESS | Source.FIRST_STEP,
    "restarted": Source.PROCESS,
    "evaluate": Source.STATE,
    "rank": Source.RANK,
    "world_size": Source.SIZE,
}


@dataclass(eq=False)
class _Scope:
    """`frame` is None for a call that has returned."""

    frame: FrameType | None
    values: dict[str, Any]
    globals: dict[str, Any]
    depth: int = 0
    sources: dict[str, Source] = field(default_factory=dict)
    returned: Source = Source.NONE


class AfterJoin:
    """Make it in `join`, and call `read` when the loop begins."""

    def __init__(self, values: dict[Any, Any]) -> None:
        self.copies = Copies(Sampler(Saved(values)))
        self._calls = [
            (x.f_code, x.f_lineno, _first_argument(x), x.f_globals) for x in _own_frames()
        ]

    def read(self, saved: Saved) -> "Reader":
        reader, frames, calls, self._calls = Reader(saved), _own_frames(), self._calls, []
        lines = {code: line for code, line, _, _ in calls}
        for code, line, values, names in reversed(calls):
            if all(frame.f_code is not code for frame in frames):
                reader.run(_statements(code, line), _Scope(None, values, names))
        for frame in frames:
            code, scope = frame.f_code, _Scope(frame, variables(frame), frame.f_globals)
            # It has the sources of its arguments, if the call that it is in has been followed.
            for name, source in reader.arguments.get(code, {}).items():
                reader.assign(ast.Name(name), source, scope)
            reader.running = {each.f_code for each in frames}
            reader.run(_statements(code, lines.get(code, 0), frame.f_lineno), scope)
            reader.note_counts(code, scope)
        return reader


class Reader:
    def __init__(self, saved: Saved) -> None:
        self.relative: dict[CodeType, frozenset[str]] = {}  # What is added to `job.first_step`.
        self.arguments: dict[CodeType, dict[str, Source]] = {}
        self.running: set[CodeType] = set()
        self._saved, self._calls = saved, 0
        # By the id of a frame or an object, and a key. With no key, it is about all of the object.
        self._places: dict[tuple[int, str], tuple[Any, Source]] = {}
        self._read: set[ast.AST] = set()

    def places(self) -> Iterator[tuple[Any, str, Source]]:
        """Each frame or object, with the key that holds something computed from the state."""
        for (_, key), (owner, source) in self._places.items():
            if source & (Source.STATE | Source.PROCESS) is Source.STATE and (
                type(owner) is not FrameType or self._is_used(owner, key)
            ):
                yield owner, key, source

    def _is_used(self, frame: FrameType, name: str) -> bool:
        """Whether any code that has yet to run reads the variable."""
        nodes = (x for each in _body(frame.f_code) for x in ast.walk(each))
        repeated = {x for each in _repeated(frame) for x in ast.walk(each)}
        uses = {x for x in nodes if type(x) is ast.Name and x.id == name}
        return any(type(x.ctx) is ast.Load for x in uses - self._read) or bool(uses & repeated)

    def note_counts(self, code: CodeType, scope: _Scope) -> None:
        names = set()
        for node in (x for each in _body(code) for x in ast.walk(each)):
            if type(node) is ast.BinOp and type(node.op) is ast.Add:
                for one, other in (node.left, node.right), (node.right, node.left):
                    if type(one) is ast.Name and Source.FIRST_STEP in self._of_place(other, scope):
                        names.add(one.id)
        self.relative[code] = frozenset(names)

    def run(self, statements: Iterable[ast.stmt], scope: _Scope) -> None:
        for statement in statements:
            match statement:
                case ast.Assign([ast.Tuple(names)], ast.Tuple(values)) if len(names) == len(values):
                    for name, value in zip(names, values, strict=True):
                        self.assign(name, self._source(value, scope, name), scope)
                case ast.Assign(names, value):
                    for name in names:
                        self.assign(name, self._source(value, scope, name), scope)
                case ast.AnnAssign(name, _, ast.expr() as value) | ast.For(name, value):
                    self.assign(name, self._source(value, scope, name), scope)
                case ast.AugAssign(name, _, value):
                    source = self._of_place(name, scope) | self._source(value, scope)
                    self.assign(name, source, scope)
                case ast.Return(ast.expr() as value):
                    scope.returned |= self._source(value, scope, _RESULT)
                case ast.Expr(value) | ast.If(value):
                    self._source(value, scope)

    def assign(self, target: ast.AST, source: Source, scope: _Scope) -> None:
        match target:
            case ast.Name(name):
                scope.sources[name] = source = source | scope.sources.get(name, Source.NONE)
                self._note(scope.frame or ABSENT, name, source)
            case ast.Attribute(owner, name):
                self._note(self._value(owner, scope), name, source)
            case ast.Subscript(owner, ast.Constant(str(key))):
                self._note(self._value(owner, scope), f"[{key}", source)
            case ast.Subscript(owner):
                self._note(self._value(owner, scope), "", source)
            case ast.Tuple() | ast.List() | ast.Starred():
                for each in ast.iter_child_nodes(target):
                    self.assign(each, source, scope)

    def _note(self, owner: Any, key: str, source: Source) -> None:
        if owner is not ABSENT and source:
            self._places[id(owner), key] = owner, source | self._at(owner, key)

    def _at(self, owner: Any, key: str) -> Source:
        return self._places.get((id(owner), key), (None, Source.NONE))[1]

    def _of_place(self, node: ast.AST, scope: _Scope) -> Source:
        """What has been assigned to it."""
        match node:
            case ast.Name(name):
                return scope.sources.get(name, Source.NONE)
            case ast.Attribute(inner, name):
                if is_ours(owner := self._value(inner, scope)) and owner is not ABSENT:
                    return _OF_THE_JOB.get(name, Source.NONE)
                return self._at(owner, name)
            case ast.Subscript(inner, ast.Constant(str(key))):
                return self._at(self._value(inner, scope), f"[{key}")
        return Source.NONE

    def _source(self, node: ast.AST, scope: _Scope, target: ast.AST | None = None) -> Source:
        """What an expression is computed from. Its result has been assigned to `target`."""
        self._read.add(node)
        match node:
            case ast.Attribute(attr=name) | ast.Call(ast.Attribute(attr=name)) if name in _FORMS:
                return Source.NONE
            case ast.Lambda():
                return Source.NONE
            case ast.NamedExpr(variable, given):
                self.assign(variable, found := self._source(given, scope, variable), scope)
                return found
            case ast.Name() | ast.Attribute() | ast.Subscript():
                value = self._value(node, scope)
                found = self._of_place(node, scope) | self._at(value, "")
                if value is time:
                    return Source.PROCESS
                if plain_node(value) is NOT_PLAIN and not is_a(value, tuple):  # It has an identity.
                    return found | (Source.STATE if self._saved.holds(value) else Source.NONE)
                return found | self._of_all(ast.iter_child_nodes(node), scope)
            case ast.Call():
                return self._call(node, scope, target)
            case ast.ListComp() | ast.SetComp() | ast.DictComp() | ast.GeneratorExp():
                inner = _Scope(None, dict(scope.values), scope.globals, scope.depth)
                inner.sources = dict(scope.sources)
                for each in node.generators:
                    self.assign(each.target, self._source(each.iter, inner), inner)
                results = (x for x in ast.iter_child_nodes(node) if x not in node.generators)
                return self._of_all(results, inner)
        return self._of_all(ast.iter_child_nodes(node), scope) & ~Source.FIRST_STEP

    def _of_all(self, nodes: Iterable[ast.AST], scope: _Scope) -> Source:
        found = Source.NONE
        for node in nodes:
            found |= self._source(node, scope)
        return found

    def _call(self, call: ast.Call, scope: _Scope, target: ast.AST | None) -> Source:
        function = self._value(call.func, scope)
        bound = self._value(call.func.value, scope) if type(call.func) is ast.Attribute else ABSENT
        result = self._value(target, scope) if target else ABSENT
        if is_a(function, type):
            selves = (x for frame in _own_frames() for x in _first_argument(frame).values())
            first = [next((x for x in (result, *selves) if type(x) is function), ABSENT)]
            function = getattr_static(function, "__init__", None)
        else:
            name = getattr(call.func, "attr", "")
            first = [bound] * (getattr_static(type(bound), name, None) is function)
        while type(function) is FunctionType and "__wrapped__" in vars(function):
            function = vars(function)["__wrapped__"]
        is_followed = scope.depth < _DEEPEST and self._calls < _MOST_CALLS
        if not (is_followed and type(function) is FunctionType and _body(function.__code__)):
            given = self._of_all((*call.args, *call.keywords), scope) & ~Source.FIRST_STEP
            if getattr(call.func, "attr", "") in _WRITES:
                self._note(bound, "", given)
            if target:
                self._note_fields(call, function, self._value(target, scope), scope)
            owner = call.func.value if type(call.func) is ast.Attribute else call.func
            return given | self._source(owner, scope) | self._of_place(call.func, scope)
        self._calls += 1
        code = function.__code__
        names = code.co_varnames[: code.co_argcount]
        inner = _Scope(None, dict(zip(names, first, strict=False)), function.__globals__)
        for name, cell in _cells(function):
            with suppress(ValueError):  # It is empty.
                inner.values[name] = cell.cell_contents
        pairs = [*zip(names[len(first) :], call.args, strict=False)]
        for name, node in pairs + [(each.arg or "", each.value) for each in call.keywords]:
            inner.values[name] = self._value(node, scope)
            inner.sources[name] = self._source(node, scope)
        self.arguments[code], inner.depth = dict(inner.sources), scope.depth + 1
        inner.values[_RESULT.id] = result
        if code not in self.running:
            self.run(_statements(code), inner)
        if type(result) is FunctionType and result.__code__ in code.co_consts:
            for name, cell in _cells(result):
                self._note(cell, "(value)", inner.sources.get(name, Source.NONE))
        return inner.returned

    def _note_fields(self, call: ast.Call, function: Any, made: Any, scope: _Scope) -> None:
        """A dataclass, a namespace or a partial keeps each argument under that argument's name."""
        names = function.__code__.co_varnames[1:] if type(function) is FunctionType else ()
        pairs = *zip(names, call.args, strict=False), *((x.arg, x.value) for x in call.keywords)
        for name, node in pairs:
            if type(made) is partial and name in made.keywords:
                self._note(made.keywords, f"[{name}", self._source(node, scope))
            elif name and name in attributes_of(made):
                self._note(made, name, self._source(node, scope))

    def _value(self, node: ast.AST, scope: _Scope) -> Any:
        """What it stands for now, or `ABSENT` if finding out would run the program's code."""
        match node:
            case ast.Name(name):
                return scope.values.get(name, scope.globals.get(name, ABSENT))
            case ast.Attribute(inner, name) if (owner := self._value(inner, scope)) is not ABSENT:
                layers: Any = attributes_of(owner).get("_modules")
                own = {**(layers if is_a(layers, dict) else {}), **attributes_of(owner)}
                found = own[name] if name in own else getattr_static(owner, name, ABSENT)
                is_computed = hasattr(type(found), "__get__") and type(found) is not FunctionType
                return ABSENT if is_computed else found
            case ast.Subscript(inner, ast.Constant(key)):
                if type(owner := self._value(inner, scope)) in (dict, list, tuple):
                    with suppress(LookupError, TypeError):
                        return owner[key]
        return ABSENT


def _cells(function: FunctionType) -> Iterator[tuple[str, Any]]:
    return zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)


def _own_frames() -> list[FrameType]:
    return [frame for frame in running_frames() if is_own(frame.f_code)]


def _first_argument(frame: FrameType) -> dict[str, Any]:
    """A method may set its object's attributes after `join`, and return before the loop."""
    return {name: value for name, value in variables(frame).items() if name == "self"}


def _repeated(frame: FrameType) -> list[ast.AST]:
    """The code of the loops that the frame is in."""
    return [
        each
        for loop in _statements(frame.f_code, 0, frame.f_lineno)
        if isinstance(loop, ast.For | ast.While) and frame.f_lineno <= (loop.end_lineno or 0)
        for each in (loop.body if isinstance(loop, ast.For) else [loop])
    ]


def _statements(code: CodeType, after: int = 0, last: int = 1 << 30) -> list[ast.stmt]:
    """Those that begin between the two lines, in order."""

    def inside(nodes: Iterable[ast.AST]) -> Iterator[ast.stmt]:
        for node in nodes:
            if not isinstance(node, (*_DEFINITIONS, ast.expr)):
                yield from [node] if isinstance(node, ast.stmt) else ()
                yield from inside(ast.iter_child_nodes(node))

    return [each for each in inside(_body(code)) if after < each.lineno <= last]


def _body(code: CodeType) -> list[ast.stmt]:
    if not is_own(code):
        return []
    line = 0 if code.co_name == "<module>" else code.co_firstlineno
    return _bodies("".join(linecache.getlines(code.co_filename))).get(line, [])


@cache
def _bodies(source: str) -> dict[int, list[ast.stmt]]:
    """Those of a file's functions, by their first lines. The module's own is at 0."""
    try:
        tree = ast.parse(source)
    except (SyntaxError, ValueError):
        return {}
    functions = (x for x in ast.walk(tree) if isinstance(x, ast.FunctionDef | ast.AsyncFunctionDef))
    return {0: tree.body} | {
        min(y.lineno for y in (x, *x.decorator_list)): x.body for x in functions
    }
