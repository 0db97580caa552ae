"""An index of the program's source: its functions, and all that each variable is given."""

import ast
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from samestep.state.outside.relative import Place

Function = ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda
_Comprehension = ast.ListComp | ast.SetComp | ast.DictComp | ast.GeneratorExp
RESULT = "return"  # The name of a function's place for that.
_UNKNOWN = ast.Starred(ast.Constant(None))


class Given(NamedTuple):
    value: ast.expr  # A `Starred` stands for some item of its value, or what is made of that.
    site: ast.AST


class Source:
    """Global variables, attributes and keys go by their names alone."""

    def __init__(self, trees: Iterable[ast.AST]) -> None:
        nodes = [node for tree in trees for node in ast.walk(tree)]  # Parents come first.
        self.parents = {child: node for node in nodes for child in ast.iter_child_nodes(node)}
        self.scopes: dict[ast.AST | None, ast.AST | None] = {}  # The one in which each node lies.
        self.functions: dict[str, list[Function]] = defaultdict(list)
        self.given: dict[Place, list[Given]] = defaultdict(list)
        bound, declared = set[Place](), set[Place]()
        for node in nodes:
            parent = self.parents.get(node)
            is_scope = isinstance(parent, Function | _Comprehension)
            self.scopes[node] = scope = parent if is_scope else self.scopes.get(parent)
            match node:
                case ast.Name(name, ast.Store()) | ast.arg(name):
                    bound.add((scope, name))
                case ast.Global(names) | ast.Nonlocal(names):
                    declared.update((scope, name) for name in names)
                case ast.FunctionDef(name):
                    self.functions[name].append(node)
                case ast.Assign([ast.Name(name)], ast.Lambda() as function):
                    self.functions[name].append(function)
        self._variables = bound - declared
        for node in nodes:
            for place, value in self._assignments(node):
                self.given[place].append(Given(value, node))

    def place(self, node: ast.AST) -> Place:
        match node:
            case ast.Name(name):
                scope = self.scopes[node]
                while scope and (scope, name) not in self._variables:
                    scope = self.scopes[scope]
                return scope, name
            case ast.Attribute(attr=name) | ast.Subscript(slice=ast.Constant(str(name))):
                return None, name
        return node, ""

    def class_of(self, function: ast.AST) -> str:
        """The name of a method's class, or an empty string."""
        return owner.name if isinstance(owner := self.parents[function], ast.ClassDef) else ""

    def named_by(self, node: ast.AST) -> list[Function]:
        found = self.functions.get(self.place(node)[1], [])
        return [x for x in found if type(node) is ast.Attribute or not self.class_of(x)]

    def calls_by_decorators(self, function: ast.AST) -> Iterator[ast.Call]:
        for decorator in getattr(function, "decorator_list", ()):
            for each in self.named_by(decorator):
                places = [(each, first.arg) for first in each.args.args[:1]]
                calls = (node for node in ast.walk(each) if type(node) is ast.Call)
                yield from (call for call in calls if self.place(call.func) in places)

    def conditions(self, node: ast.AST) -> Iterator[tuple[ast.expr, bool]]:
        """The tests that lead to this node within its function, each with its needed outcome."""
        while (parent := self.parents.get(node)) and not isinstance(node, Function):
            match parent:
                case ast.If(test, body) | ast.While(test, body) if node is not test:
                    yield test, node in body
                case ast.IfExp(test, chosen) if node is not test:
                    yield test, node is chosen
                case ast.For(_, items, body) if node in body:
                    yield items, True
                case ast.Match(subject) if node is not subject:
                    yield ast.Starred(subject), True
                case ast.BoolOp(op, values) if isinstance(node, ast.expr):
                    yield from ((x, type(op) is ast.And) for x in values[: values.index(node)])
            if isinstance(node, ast.stmt):
                yield from ((test, False) for test in _exits_before(node, parent))
            node = parent

    def _assignments(self, node: ast.AST) -> Iterator[tuple[Place, ast.expr]]:
        match node:
            case ast.Assign(targets, value):
                yield from (pair for each in targets for pair in self._unpacked(each, value))
            case ast.AnnAssign(one, _, ast.expr() as value) | ast.NamedExpr(one, value):
                yield self.place(one), value
            case ast.AugAssign(to, _, value) | ast.For(to, value) | ast.comprehension(to, value):
                yield from self._unpacked(to, ast.Starred(value))
            case ast.Return(value):
                yield (self.scopes[node], RESULT), value or ast.Constant(None)
            case ast.Lambda(_, value):
                yield (node, RESULT), value
            case ast.Call(called, values, keywords):
                if type(called) is ast.Attribute and called.attr in ("append", "extend", "insert"):
                    yield self.place(called.value), _UNKNOWN
                for function in self.named_by(called):
                    names = [x.arg for x in function.args.args if x.arg not in ("self", "cls")]
                    passed = dict(zip(names, values, strict=False))
                    passed |= {each.arg or "": each.value for each in keywords}
                    for name in {*names, *passed, *(x.arg for x in function.args.kwonlyargs)}:
                        yield (function, name), passed.get(name, _UNKNOWN)

    def _unpacked(self, target: ast.expr, value: ast.expr) -> Iterator[tuple[Place, ast.expr]]:
        match target, value:
            case ast.Tuple(targets), ast.Tuple(values) if len(targets) == len(values):
                for pair in zip(targets, values, strict=True):
                    yield from self._unpacked(*pair)
            case ast.Tuple(targets), _:
                for each in targets:
                    yield from self._unpacked(each, ast.Starred(value))
            case _:
                yield self.place(target), value


def _exits_before(node: ast.stmt, parent: ast.AST) -> Iterator[ast.expr]:
    """The tests of the earlier statements that may leave its block."""
    (block,) = (x for _, x in ast.iter_fields(parent) if type(x) is list and node in x)
    for each in block[: block.index(node)]:
        if type(each) is ast.If and isinstance(each.body[-1], ast.Continue | ast.Return):
            yield each.test
