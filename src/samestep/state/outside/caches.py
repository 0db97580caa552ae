"""Shows from the source that an attribute of a layer is a cache, as docs/pytorch.md allows.

Only the forward pass sets it, and never from what it held before. A step's function may run any
number of times on any worker, so no correct program's result depends on such a value.
"""

import ast
import inspect
from collections.abc import Iterable, Iterator
from functools import cache
from types import FunctionType

from samestep.state.outside.methods import methods_of, reached_from
from samestep.state.outside.timers import own_sources

_IN_PLACE = {"append", "appendleft", "extend", "insert", "add", "update", "pop"}


def is_cache(layer: type, attribute: str) -> bool:
    forward, first = reached_from(layer, "forward"), reached_from(layer, "__init__")
    others = {each for _, each in methods_of(layer)} - forward - first
    try:
        inside = [(tree, list(_writes(tree, attribute))) for tree in map(_parsed, forward)]
        outside = [x for each in others for x, _ in _writes(_parsed(each), attribute)]
        outside += [
            owner
            for tree, _ in own_sources()
            for owner, _ in _writes(tree, attribute)
            if ast.unparse(owner) != "self"
        ]
    except (OSError, SyntaxError, ValueError):
        return False
    values = [(tree, value) for tree, writes in inside for _, value in writes]
    is_fresh = all(x and not _comes_from(attribute, x, tree) for tree, x in values)
    return bool(values) and is_fresh and not outside


def _writes(tree: ast.AST, name: str) -> Iterator[tuple[ast.expr, ast.expr | None]]:
    """Whose attribute `name` is written, each with its new value, or None if it is updated."""
    for node in ast.walk(tree):
        match node:
            case ast.Assign(targets, value):
                yield from ((owner, value) for owner in _owners(targets, name))
            case ast.AnnAssign(target, _, ast.expr() as value):
                yield from ((owner, value) for owner in _owners([target], name))
            case ast.AugAssign(target):
                yield from ((owner, None) for owner in _owners([target], name))
            case ast.Call(ast.Attribute(owner, "register_buffer"), [ast.Constant(key), value, *_]):
                if key == name:
                    yield owner, value
            case ast.Call(ast.Attribute(target, method)):
                if method in _IN_PLACE or method.endswith("_"):
                    yield from ((owner, None) for owner in _owners([target], name))


def _owners(nodes: Iterable[ast.AST], name: str) -> list[ast.expr]:
    inner = (x for node in nodes for x in ast.walk(node))
    return [x.value for x in inner if isinstance(x, ast.Attribute) and x.attr == name]


def _comes_from(attribute: str, value: ast.expr, function: ast.AST) -> bool:
    """Whether the value is computed from the attribute, also by way of the function's variables."""
    assigned = [x for x in ast.walk(function) if isinstance(x, ast.Assign)]
    sources = {value}
    while True:
        used = _variables(sources)
        more = {x.value for x in assigned if used & _variables(x.targets, ast.Store)}
        if more <= sources:
            break
        sources |= more
    nodes = [x for source in sources for x in ast.walk(source)]
    looks = [x for x in nodes if isinstance(x, ast.Attribute) and x.attr in ("device", "dtype")]
    return bool(set(_owners(sources, attribute)) - set(_owners(looks, attribute)))


def _variables(nodes: Iterable[ast.AST], use: type = ast.Load) -> set[str]:
    inner = (x for node in nodes for x in ast.walk(node))
    return {x.id for x in inner if isinstance(x, ast.Name) and isinstance(x.ctx, use)}


@cache
def _parsed(function: FunctionType) -> ast.AST:
    source = inspect.getsource(function)
    return ast.parse("if True:\n" + source if source[0].isspace() else source)
