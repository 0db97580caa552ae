"""Shows from the source that an attribute of a layer is a cache, as docs/pytorch.md allows.

Only the forward pass sets it, and never from what it held before. A step's function may run any
number of times on any worker, so no correct program's result depends on such a value.

A *place* is a variable's name, or an attribute's after a dot. The order of statements is ignored,
so a value counts as coming from all that it may come from.
"""

import ast
import inspect
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import cache
from types import FunctionType

from samestep.state.outside.methods import methods_of, reached_from
from samestep.state.outside.timers import own_sources

_IN_PLACE = {"append", "appendleft", "extend", "insert", "add", "update", "pop"}
_FORMS = {"shape", "size", "device", "dtype"}  # These say nothing of what a tensor holds.
_WHOLE_LAYER = "self"


def is_cache(layer: type, attribute: str) -> bool:
    forward, first = reached_from(layer, "forward"), reached_from(layer, "__init__")
    others = {each for _, each in methods_of(layer)} - forward - first
    try:
        inside, beside = list(map(_parsed, forward)), list(map(_parsed, others))
        program = [tree for tree, _ in own_sources()]
    except (OSError, SyntaxError, ValueError):
        return False
    place = f".{attribute}"
    writers = {x.name for x in inside if any(place in _places(to) for to, _ in _flows(x))}
    while more := {x.name for x in inside if writers & _attributes(x, of_self=True)} - writers:
        writers |= more
    helpers = writers - {"forward"}
    is_set_elsewhere = any(
        helpers & _attributes(tree, of_self=of_self)
        or any(attribute in _attributes(to, of_self=of_self) for to, _ in _flows(tree))
        for trees, of_self in ((beside, True), (program, False))
        for tree in trees
    )
    is_fresh = _origins(place, inside).isdisjoint((place, _WHOLE_LAYER))
    return bool(writers) and is_fresh and not is_set_elsewhere


def _origins(place: str, methods: list[ast.FunctionDef]) -> set[str]:
    sources: defaultdict[str, set[str]] = defaultdict(set)
    parameters = {x.name: [y.arg for y in ast.walk(x.args) if type(y) is ast.arg] for x in methods}
    for method in methods:
        for target, value in _flows(method):
            for each in _places(target):
                sources[each] |= _places(value)
        for node in ast.walk(method):
            match node:
                case ast.Return(ast.expr() as value):
                    sources[f".{method.name}"] |= _places(value)
                case ast.Call(ast.Attribute(_, name), arguments, keywords):
                    for each in parameters.get(name, ())[1:]:
                        sources[each].update(*map(_places, (*arguments, *keywords)))
    found = set(sources[place])
    while more := {x for each in found for x in sources[each]} - found:
        found |= more
    return found


def _flows(tree: ast.AST) -> Iterator[tuple[ast.AST, ast.AST]]:
    """What is written, each with an expression that it is computed from."""
    for node in ast.walk(tree):
        match node:
            case ast.Assign(targets, value):
                yield from ((each, value) for each in targets)
            case ast.AugAssign(target):
                yield target, node
            case (
                ast.AnnAssign(target, _, ast.expr() as value)
                | ast.NamedExpr(target, value)
                | ast.For(target, value)
                | ast.comprehension(target, value)
            ):
                yield target, value
            case ast.Call(ast.Attribute(owner, "register_buffer"), [ast.Constant(key), value, *_]):
                yield ast.Attribute(owner, str(key)), value
            case ast.Call(ast.Attribute(owner, name)) if name in _IN_PLACE or name.endswith("_"):
                yield owner, node


def _places(node: ast.AST) -> set[str]:
    match node:
        case ast.Attribute(ast.Name("self"), name) if name != "__dict__":
            return {f".{name}"}
        case ast.Attribute(_, name) if name in _FORMS:
            return set()
        case ast.Call(ast.Name("len")):
            return set()
        case ast.Name(name):
            return {name}
    return set[str]().union(*map(_places, ast.iter_child_nodes(node)))


def _attributes(tree: ast.AST, *, of_self: bool) -> set[str]:
    nodes: Iterable[ast.Attribute] = (x for x in ast.walk(tree) if isinstance(x, ast.Attribute))
    return {x.attr for x in nodes if (getattr(x.value, "id", "") == "self") == of_self}


@cache
def _parsed(function: FunctionType) -> ast.FunctionDef:
    source = inspect.getsource(function)
    tree = ast.parse("if True:\n" + source if source[0].isspace() else source)
    found = (each for each in ast.walk(tree) if isinstance(each, ast.FunctionDef))
    if (definition := next(found, None)) is None:
        raise ValueError("a lambda has no source of its own")
    return definition
