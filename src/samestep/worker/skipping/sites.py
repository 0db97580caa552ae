"""Finds, in the program's source, every place that may ask its loop for a step.

It follows the loop by name from the calls that make it. If that leads anywhere but to a `for`, a
`next`, a variable, a `return` or a plain call, the answer is that nobody knows. Things that share a
name count as one, so a doubt only adds places.
"""

import ast
import re
from collections.abc import Iterator, Mapping
from enum import Enum, auto

End = tuple[int | None, int | None]
"""The line and column at which an expression ends. Its last instruction has the same."""

_MOST_BYTES = 1 << 20  # Of source that is parsed, since every restart waits for this.
_OF_TORCH = "samestep.torch.train", "samestep.torch.backward"
_EXITS = "sys.exit", "os._exit", "exit", "quit"
_OTHER_SCOPES = (
    *(ast.Lambda, ast.AsyncFunctionDef, ast.ClassDef),
    *(ast.GeneratorExp, ast.ListComp, ast.SetComp, ast.DictComp),
)


class Hidden(Exception):
    """The source does not show where the loop goes."""


class _Gives(Enum):
    """What comes of a call."""

    LOOP = auto()
    STEPS = auto()  # It runs the loop.


class File:
    def __init__(self, text: bytes) -> None:
        self.for_lines: set[int] = set()  # The heads of each `for` that may take steps.
        self.asks: set[End] = set()  # Calls that make the loop, or are given it.
        self.runs: set[End] = set()  # Calls of the program's functions that have such a place.
        self.exits: dict[End, bool] = {}  # Each with whether its code may be 0.
        self.calls: dict[End, str] = {}  # The last name of each callee.
        self.nodes = list(ast.walk(ast.parse(text)))
        self.parents = {x: node for node in self.nodes for x in ast.iter_child_nodes(node)}
        self.imports = {
            x.asname or x.name: f"{node.module}.{x.name}" if hasattr(node, "module") else x.name
            for node in self.nodes
            if isinstance(node, ast.Import | ast.ImportFrom)
            for x in node.names
        }
        for node in self.nodes:
            match node:
                case ast.Call(func, args) if self.dotted(func) in _EXITS:
                    self.exits[_end(node)] = _may_be_zero(args)
                case ast.Raise(ast.Name("SystemExit") | ast.Call(ast.Name("SystemExit")) as error):
                    self.exits[_end(node)] = _may_be_zero(getattr(error, "args", []))
                case ast.Call(func):
                    self.calls[_end(node)] = self.dotted(func).rpartition(".")[2]

    def dotted(self, node: ast.AST) -> str:
        if isinstance(node, ast.Attribute):
            return f"{self.dotted(node.value)}.{node.attr}"
        return self.imports.get(node.id, node.id) if isinstance(node, ast.Name) else ""

    def reads(self, name: str) -> Iterator[ast.expr]:
        for node in self.nodes:
            if not (isinstance(node, ast.Name | ast.Attribute) and type(node.ctx) is ast.Load):
                continue
            if self.dotted(node).rpartition(".")[2] == name:
                yield node

    def is_of_module(self, node: ast.expr) -> bool:
        """Whether it is a bare name, or a member of something imported, unlike `args.train`."""
        root = self.dotted(node).partition(".")[0]
        roots = (each.partition(".")[0] for each in self.imports.values())
        return isinstance(node, ast.Name) or root in roots

    def chooses_attributes(self) -> bool:
        calls = filter(None, map(self.call_of, self.reads("getattr")))
        return any(not isinstance(x, ast.Constant) for call in calls for x in call.args[1:2])

    def scope(self, node: ast.AST) -> ast.FunctionDef | ast.Module:
        while not isinstance(node := self.parents[node], ast.FunctionDef | ast.Module):
            if isinstance(node, _OTHER_SCOPES):
                raise Hidden
        return node

    def call_of(self, node: ast.expr) -> ast.Call | None:
        parent = self.parents[node]
        return parent if isinstance(parent, ast.Call) and parent.func is node else None


class Sites:
    """`texts` are by path. `running` has the path and name of all code that has led to `join`.

    Raises `Hidden`.
    """

    def __init__(self, texts: Mapping[str, bytes], running: set[tuple[str, str]]) -> None:
        self.texts, self._running = texts, running
        self._files: dict[str, File] = {}
        self._followed: set[object] = set()
        for file in self._files_with(rb"map_reduce|\.steps\(|samestep"):
            made = [*file.reads("map_reduce"), *filter(file.call_of, file.reads("steps"))]
            for name in "train", "backward":
                made += (each for each in file.reads(name) if file.dotted(each) in _OF_TORCH)
            for node in made:
                self._follow_call(file, node, _Gives.LOOP)
        # Only inside one of these can a call turn out never to reach the loop.
        deciding = (x for path, x in texts.items() if path in self._files or b"xit" in x)
        self.functions = {name.decode() for x in deciding for name in re.findall(rb"def (\w+)", x)}

    def file(self, path: str) -> File:
        if path not in self._files:
            if sum(len(self.texts[each]) for each in (path, *self._files)) > _MOST_BYTES:
                raise Hidden
            try:
                self._files[path] = File(self.texts[path])
            except (SyntaxError, ValueError, RecursionError):
                raise Hidden from None
        return self._files[path]

    def _files_with(self, pattern: bytes) -> Iterator[File]:
        return (self.file(path) for path, text in self.texts.items() if re.search(pattern, text))

    def _is_new(self, *key: object) -> bool:
        is_new = key not in self._followed
        self._followed.add(key)
        return is_new

    def _follow_call(self, file: File, callee: ast.expr, gives: _Gives) -> None:
        if (call := file.call_of(callee)) is None:
            raise Hidden
        if gives is _Gives.LOOP:
            self._follow_loop(file, call)
        else:
            file.runs.add(_end(call))
        self._follow_scope(file, call, _Gives.STEPS)

    def _follow_loop(self, file: File, node: ast.expr | ast.keyword) -> None:
        """The value of `node` is the loop, or wraps it."""
        if isinstance(node, ast.Call):
            file.asks.add(_end(node))
        match parent := file.parents[node]:
            case ast.Call(ast.Name("next")):
                file.asks.add(_end(parent))
            case ast.Call() | ast.keyword() | ast.IfExp():
                self._follow_loop(file, parent)
            case ast.For():
                file.for_lines.update(range(parent.lineno, (parent.iter.end_lineno or 0) + 1))
            case ast.Assign([ast.Name(name)]) | ast.withitem(_, ast.Name(name)):
                self._follow_variable(file, file.scope(parent), name)
            case ast.Return() | ast.YieldFrom():
                self._follow_scope(file, parent, _Gives.LOOP)
            case _:
                raise Hidden

    def _follow_variable(self, file: File, scope: ast.AST, name: str) -> None:
        if not self._is_new(scope, name):
            return
        inside = set(ast.walk(scope))
        reads = [x for x in file.reads(name) if x in inside and isinstance(x, ast.Name)]
        is_shared = any(type(x) in (ast.Global, ast.Nonlocal) for x in inside)
        if is_shared or all(isinstance(file.parents[x], ast.Attribute) for x in reads):
            raise Hidden
        for node in reads:
            parent = file.parents[node]
            if isinstance(parent, ast.Attribute) and (call := file.call_of(parent)):
                file.asks.add(_end(call))  # Such as a progress bar's.
            else:
                self._follow_loop(file, node)
            self._follow_scope(file, node, _Gives.STEPS)

    def _follow_scope(self, file: File, node: ast.AST, gives: _Gives) -> None:
        """Finds the calls of the function in which `node` stands."""
        scope = file.scope(node)
        name = getattr(scope, "name", "<module>")
        is_running = any(self._files.get(at) is file and x == name for at, x in self._running)
        if isinstance(scope, ast.Module):
            if not is_running:
                raise Hidden
            return
        if any(isinstance(each, ast.Yield | ast.YieldFrom) for each in ast.walk(scope)):
            gives = _Gives.LOOP
        if not self._is_new(scope, gives):
            return
        is_method = isinstance(file.parents[scope], ast.ClassDef)
        found = ((other, x) for other in self._files_with(name.encode()) for x in other.reads(name))
        reads = [(other, x) for other, x in found if is_method or other.is_of_module(x)]
        if is_running and gives is _Gives.STEPS:  # It has been called, as by `app.run(main)`.
            reads = [(other, x) for other, x in reads if other.call_of(x)]
        else:
            choosers = (x.chooses_attributes() for x in self._files_with(b"getattr"))
            has_other_callers = name.startswith("__") or (is_method and any(choosers))
            if scope.decorator_list or has_other_callers or not reads:
                raise Hidden
        for other, each in reads:
            self._follow_call(other, each, gives)


def _end(node: ast.expr | ast.stmt) -> End:
    return node.end_lineno, node.end_col_offset


def _may_be_zero(arguments: list[ast.expr]) -> bool:
    match arguments:
        case [ast.Constant(code)]:
            return code in (0, None)
        case [ast.JoinedStr()]:
            return False
    return True
