"""The program's source, as what flows into each name and what each name decides.

It goes by names, and errs towards too much: all attributes, keys and shared variables of one name
are one place. Only a variable that no other function can see is a place by itself.
"""

import ast
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import cache
from types import CodeType
from typing import NamedTuple

from samestep.state.outside.relative import Place, nodes_of, scopes_in

FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef
_SCOPES = *FUNCTIONS, ast.Module
_LOOPS = ast.For, ast.AsyncFor, ast.While
_EXITS = ast.Return, ast.Continue
_UNNAMED = "__call__", "__bool__", "__contains__", "__len__", "__next__", "__getitem__"
CALLED: Place = None, "()"  # What an object gives through such a method.


class Guard(NamedTuple):
    test: ast.AST
    decides: list[ast.AST]
    ends: ast.AST | None = None  # The loop, if it decides these by a `break`.


class Source:
    def __init__(self, texts: Mapping[str, str]) -> None:
        self.texts = dict(texts)
        self.scopes = {file: scopes_in(text) for file, text in texts.items()}
        self.nodes = [node for each in self.scopes.values() for node in ast.walk(each[0])]
        self.parents = {x: node for node in self.nodes for x in ast.iter_child_nodes(node)}
        self.generators = {self.scope_of(x) for x in self.nodes if type(x) is ast.Yield}
        self.given: dict[Place, list[ast.AST]] = defaultdict(list)
        self.mentions: dict[str, list[ast.AST]] = defaultdict(list)
        self._flows: dict[Place, set[Place]] = defaultdict(set)
        self._guards: dict[Place, list[Guard]] = defaultdict(list)
        self._functions: dict[str, list[ast.FunctionDef | ast.AsyncFunctionDef]] = defaultdict(list)
        for node in self.nodes:
            if isinstance(node, FUNCTIONS):
                self.given[None, node.name].append(node)
                named = self.parents[node] if node.name == "__init__" else node
                self._functions[getattr(named, "name", "")].append(node)
            elif word := last_word(node):
                self.mentions[word].append(node)
        for node in self.nodes:
            for place, value in self._assignments(node):
                self.given[place].append(value)
                for each in self._reads(value):
                    self._flows[each].add(place)
            for guard in self._guards_of(node):
                for each in {*self._reads(guard.test), *map(_asked, _wholes(guard.test))}:
                    self._guards[each].append(guard)

    def around(self, node: ast.AST) -> Iterator[ast.AST]:
        """The nodes that it lies in, the innermost first."""
        while node in self.parents:
            yield (node := self.parents[node])

    def scope_of(self, node: ast.AST) -> ast.AST:
        while not isinstance(node := self.parents[node], _SCOPES):
            pass
        return node

    def functions_at(self, code: CodeType) -> list[ast.AST]:
        """The source of this code. One line may have several lambdas."""
        scopes, line = self.scopes.get(code.co_filename, {}), code.co_firstlineno
        if code.co_name == "<lambda>" and scopes:
            return [x for x in ast.walk(scopes[0]) if type(x) is ast.Lambda and x.lineno == line]
        line = 0 if code.co_name == "<module>" else line
        return [scopes[line]] if line in scopes else []

    def place_of(self, node: ast.AST) -> Place:
        match node:
            case ast.Name(name):
                return variable(self.scope_of(node), name)
            case ast.Subscript(inner) | ast.Starred(inner):
                return self.place_of(inner)
        return None, last_word(node)

    def decided_by(
        self, places: Iterable[Place], owners: Iterable[str], counts: Callable[[Guard], bool]
    ) -> Iterator[Guard]:
        """The guards that these places can sway. `owners` name the objects that hold them."""
        todo, found = list(places), set[int]()
        seen = set(todo)
        for place in todo:
            more = set(self._flows.get(place, ()))
            more.update(map(_asked, ("self", *owners)) if place == CALLED else ())
            for guard in self._guards.get(place, ()):
                if id(guard) not in found and counts(guard):
                    found.add(id(guard))
                    yield guard
                    more.update(self._set_by(guard))
            todo += more - seen
            seen |= more

    def _set_by(self, guard: Guard) -> Iterator[Place]:
        for node in (x for each in guard.decides for x in ast.walk(each)):
            if type(getattr(node, "ctx", None)) is ast.Store:
                yield self.target(node)
            elif isinstance(node, ast.Return | ast.Yield):
                yield _result(self.scope_of(node))

    def target(self, node: ast.AST) -> Place:
        match node:
            case ast.Subscript(slice=ast.Constant(str(key))):
                return None, key
        return self.place_of(node)

    def _reads(self, value: ast.AST) -> Iterator[Place]:
        for node in ast.walk(value):
            if word := last_word(node):
                yield from (self.place_of(node), (None, f"{word}()"))
            elif type(node) is ast.Constant and type(node.value) is str:
                yield None, node.value

    def _assignments(self, node: ast.AST) -> Iterator[tuple[Place, ast.AST]]:
        match node:
            case ast.Assign(targets, value):
                yield from (pair for each in targets for pair in self._unpacked(each, value))
            case (
                ast.AugAssign(target, _, value)
                | ast.AnnAssign(target, _, ast.expr() as value)
                | ast.NamedExpr(target, value)
                | ast.withitem(value, ast.expr() as target)
            ):
                yield from self._unpacked(target, value)
            case ast.For(target, value) | ast.comprehension(target, value):
                yield from ((at, ast.Starred(x)) for at, x in self._unpacked(target, value))
            case ast.Return(ast.expr() as value) | ast.Yield(ast.expr() as value):
                yield _result(self.scope_of(node)), value
            case ast.alias(name, other):
                yield variable(self.scope_of(node), other or name.partition(".")[0]), node
            case ast.FunctionDef(name, ast.arguments(args=names, defaults=values)):
                for argument, value in zip(names[::-1], values[::-1], strict=False):
                    self._flows[None, name].add(place := variable(node, argument.arg))
                    yield place, value
                yield from ((place, node) for place in self._wrapped_as(node))
            case ast.Call(function, values, keywords):
                for called in self._functions.get(last_word(function), ()):
                    keys = (x.arg for x in called.args.args if x.arg not in ("self", "cls"))
                    pairs = *zip(keys, values, strict=False), *((x.arg, x.value) for x in keywords)
                    yield from ((variable(called, key), x) for key, x in pairs if key)

    def _wrapped_as(self, function: ast.FunctionDef) -> Iterator[Place]:
        """The arguments by which the program's own decorators get this function."""
        for decorator in function.decorator_list:
            called = getattr(decorator, "func", decorator)
            for outer in self._functions.get(last_word(called), ()):
                for taker in [outer] if called is decorator else outer.body:
                    if isinstance(taker, FUNCTIONS):
                        yield from (variable(taker, x.arg) for x in taker.args.args[:1])

    def _unpacked(self, target: ast.expr, value: ast.expr) -> Iterator[tuple[Place, ast.expr]]:
        if not isinstance(target, ast.Tuple | ast.List):
            yield self.target(target), value
            return
        values = [value] * len(target.elts)
        match value:
            case ast.Tuple(items) if len(items) == len(values):
                values = items
            case ast.Call(ast.Name("zip"), items) if len(items) == len(values):
                values = items
        for each, item in zip(target.elts, values, strict=True):
            yield from self._unpacked(each, item)

    def _guards_of(self, node: ast.AST) -> Iterator[Guard]:
        match node:
            case ast.If(test, body, rest) | ast.While(test, body, rest):
                yield Guard(test, [*body, *rest, *self._skipped_by(node)])
                if type(node) is ast.If and ast.Break in map(type, body + rest):
                    loop = next(x for x in self.around(node) if isinstance(x, _LOOPS))
                    later = (x for x in loop.body + loop.orelse if x.lineno > node.lineno)
                    yield Guard(test, [*later], loop)
            case ast.For(_, test, body, rest):
                yield Guard(test, [*body, *rest])
            case ast.IfExp(test, one, other):
                yield Guard(test, [one, other])
            case ast.Match(test, cases):
                yield Guard(test, [*cases, *self._skipped_by(node)])
            case ast.match_case(_, ast.expr() as test, body):
                yield Guard(test, [*body])
            case ast.BoolOp(_, values):
                yield from (Guard(x, [*values[at:]]) for at, x in enumerate(values[:-1], 1))
            case ast.Try(body, handlers, rest) if handlers:
                for at, each in enumerate(body, 1):
                    if not hasattr(each, "body"):
                        yield Guard(each, [*body[at:], *handlers, *rest])
            case ast.comprehension(_, test, tests):
                yield from (Guard(each, [self.parents[node]]) for each in (test, *tests))
            case ast.Call(ast.Subscript() | ast.Call() as chosen):
                yield Guard(chosen, [node])

    def _skipped_by(self, node: ast.AST) -> Iterator[ast.AST]:
        """What a `return` or a `continue` in it would leave out."""
        exits = {type(each) for each in nodes_of(node) if isinstance(each, _EXITS)}
        for outer in self.around(node) if exits else ():
            for _, block in ast.iter_fields(outer):
                if type(block) is list and node in block:
                    yield from block[block.index(node) + 1 :]
            is_loop = isinstance(node := outer, ast.For | ast.While)
            if isinstance(outer, FUNCTIONS) or (is_loop and ast.Return not in exits):
                return


def last_word(node: ast.AST) -> str:
    return str(getattr(node, "attr", getattr(node, "id", "")))


def variable(scope: ast.AST, name: str) -> Place:
    return scope if name in _private(scope) else None, name


@cache
def _private(scope: ast.AST) -> set[str]:
    """The variables that no other function sees."""
    return set() if type(scope) is ast.Module else _bound(scope) - _wanted_inside(scope)


def _bound(scope: ast.AST) -> set[str]:
    nodes = list(nodes_of(scope))
    stored = {x.id for x in nodes if type(x) is ast.Name and type(x.ctx) is ast.Store}
    shared = {name for x in nodes if isinstance(x, ast.Global | ast.Nonlocal) for name in x.names}
    return (stored | {x.arg for x in nodes if type(x) is ast.arg}) - shared


def _wanted_inside(scope: ast.AST) -> set[str]:
    inner = (x for x in ast.walk(scope) if isinstance(x, FUNCTIONS) and x is not scope)
    free = ({x.id for x in nodes_of(each) if type(x) is ast.Name} - _bound(each) for each in inner)
    return set[str]().union(*free)


def _result(function: ast.AST) -> Place:
    name = getattr(function, "name", "")
    return CALLED if name in _UNNAMED else (None, f"{name}()")


def _wholes(test: ast.AST) -> set[str]:
    """The names that it uses other than to take an attribute."""
    nodes = list(ast.walk(test))
    return set(map(last_word, set(nodes) - {x.value for x in nodes if type(x) is ast.Attribute}))


def _asked(word: str) -> Place:
    return None, f"{word}?"
