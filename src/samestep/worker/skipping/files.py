"""The program's source files, each parsed when it is first needed, and what their names mean."""

import ast
import re
from collections import defaultdict
from collections.abc import Iterator, Mapping

End = tuple[int | None, int | None]
"""The line and column at which an expression ends. Its last instruction has the same."""

Function = ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda
Definition = ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef

_MOST_BYTES = 4 << 20  # Of source that is parsed, since every restart waits for this.
_EXITS = "sys.exit", "os._exit", "exit", "quit"


class Hidden(Exception):
    """The source does not show where the loop goes."""


class File:
    def __init__(self, path: str, text: bytes) -> None:
        self.path, self.tree = path, ast.parse(text)
        self.for_lines: set[int] = set()  # The heads of each `for` that may take steps.
        self.asks: set[End] = set()  # Calls that make the loop, or are given a way to it.
        self.runs: set[End] = set()  # Calls of the program's functions that have such a place.
        self.exits: dict[End, bool] = {}  # Each with whether its code may be 0.
        self.calls: dict[End, str] = {}  # The last name of each callee.
        self.reads: dict[str, list[ast.expr]] = defaultdict(list)  # By their last names.
        self.definitions: dict[str, list[Definition]] = defaultdict(list)
        self.nodes = list(ast.walk(self.tree))
        self.parents = {x: node for node in self.nodes for x in ast.iter_child_nodes(node)}
        self.imports = {
            x.asname or x.name: f"{node.module}.{x.name}" if hasattr(node, "module") else x.name
            for node in self.nodes
            if isinstance(node, ast.Import | ast.ImportFrom)
            for x in node.names
        }
        self._locals: dict[ast.AST, set[str]] = {}
        for node in self.nodes:
            self._note(node)

    def _note(self, node: ast.AST) -> None:
        match node:
            case ast.Call(func, args) if self.dotted(func) in _EXITS:
                self.exits[end_of(node)] = _may_be_zero(args)
            case ast.Raise(ast.Name("SystemExit") | ast.Call(ast.Name("SystemExit")) as error):
                self.exits[end_of(node)] = _may_be_zero(getattr(error, "args", []))
            case ast.Call(ast.Name("getattr"), [_, ast.Constant(str(name)), *_]):
                self.reads[name].append(node)
            case ast.Call(func):
                self.calls[end_of(node)] = self.word(func)
            case ast.Name(ctx=ast.Load()) | ast.Attribute(ctx=ast.Load()):
                self.reads[self.word(node)].append(node)
            case ast.FunctionDef(name) | ast.AsyncFunctionDef(name) | ast.ClassDef(name):
                self.definitions[name].append(node)

    def dotted(self, node: ast.AST) -> str:
        if isinstance(node, ast.Attribute):
            return f"{self.dotted(node.value)}.{node.attr}"
        return self.imports.get(node.id, node.id) if isinstance(node, ast.Name) else ""

    def word(self, node: ast.AST) -> str:
        return self.dotted(node).rpartition(".")[2]

    def is_imported(self, node: ast.AST) -> bool:
        """Or a member of something imported, unlike `args.train`."""
        root = self.dotted(node).partition(".")[0]
        return any(each.partition(".")[0] == root for each in self.imports.values())

    def around(self, node: ast.AST) -> Iterator[ast.AST]:
        """The nodes that it runs in, the innermost first. A decorator runs outside its function."""
        while parent := self.parents.get(node):
            if node not in getattr(parent, "decorator_list", ()):
                yield parent
            node = parent

    def scope(self, node: ast.AST) -> Function | ast.Module:
        return next(x for x in self.around(node) if isinstance(x, Function | ast.Module))

    def home_of(self, name: str, node: ast.AST) -> ast.AST:
        """The function or module that has the variable which this name means there."""
        functions = (each for each in self.around(node) if isinstance(each, Function))
        return next((each for each in functions if name in self._locals_of(each)), self.tree)

    def _locals_of(self, function: Function) -> set[str]:
        if function not in self._locals:
            bound, shared = set(), set[str]()
            for node in (x for x in ast.walk(function) if self.scope(x) is function):
                match node:
                    case ast.Name(name, ast.Store()) | ast.arg(name):
                        bound.add(name)
                    case ast.FunctionDef(name) | ast.ClassDef(name):
                        bound.add(name)
                    case ast.Global(names) | ast.Nonlocal(names):
                        shared.update(names)
            self._locals[function] = bound - shared
        return self._locals[function]

    def call_of(self, node: ast.AST) -> ast.Call | None:
        parent = self.parents[node]
        return parent if isinstance(parent, ast.Call) and parent.func is node else None


class Files:
    """`texts` are by path."""

    def __init__(self, texts: Mapping[str, bytes]) -> None:
        self.texts, self.parsed = texts, dict[str, File]()
        self._found: dict[str, list[str]] = {}

    def at(self, path: str) -> File:
        if path not in self.parsed:
            if sum(len(self.texts[each]) for each in (path, *self.parsed)) > _MOST_BYTES:
                raise Hidden
            try:
                self.parsed[path] = File(path, self.texts[path])
            except (SyntaxError, ValueError, RecursionError):
                raise Hidden from None
        return self.parsed[path]

    def matching(self, pattern: str) -> Iterator[File]:
        if pattern not in self._found:
            search = re.compile(pattern.encode()).search
            self._found[pattern] = [path for path, text in self.texts.items() if search(text)]
        return map(self.at, self._found[pattern])

    def reads(self, name: str) -> Iterator[tuple[File, ast.expr]]:
        return (
            (file, x) for file in self.matching(rf"\b{re.escape(name)}\b") for x in file.reads[name]
        )

    def definitions(self, name: str) -> list[tuple[File, Definition]]:
        files = self.matching(rf"(def|class) +{name}\b") if name else ()
        return [(file, each) for file in files for each in file.definitions[name]]


def end_of(node: ast.expr | ast.stmt) -> End:
    return node.end_lineno, node.end_col_offset


def _may_be_zero(arguments: list[ast.expr]) -> bool:
    match arguments:
        case [ast.Constant(code)]:
            return code in (0, None)
        case [ast.JoinedStr()]:
            return False
    return True
