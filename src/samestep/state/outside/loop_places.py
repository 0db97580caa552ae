"""The places that the source of the program's loop writes, with the functions that it may call."""

import ast
import linecache
import re
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import reduce
from itertools import product
from types import FrameType
from typing import Any, NamedTuple

from samestep.state.outside.kinds import attributes_of
from samestep.state.outside.parts.process import Dotted
from samestep.state.outside.parts.running import variables
from samestep.system.own_code import is_own_file

VARIABLE, ANY_KEY = "", "["
_FILLING = {"clear", "pop", "popitem", "setdefault", "update"}
_TAKING = {"get", "items", "setdefault", "values"}
_PUTTING = {"append", "appendleft", "insert", "setdefault"}
_WALKING = {"enumerate", "list", "reversed", "sorted", "zip"}
_CALLING_BACK = "register_", "defaultdict"  # A pass may call what these were given before it.
_CALLED_UNNAMED = re.compile(r"forward|compute_loss|on_\w+|__(call|iter|next|enter|exit)__")


class Places(NamedTuple):
    # `a.b = ` gives ("a", "b"), `a["b"] = ` gives ("a", "[b"), and `b = ` gives (VARIABLE, "b").
    # A method's `self` has the name of its class.
    assigned: set[tuple[str, str]]
    named: set[str]  # Any call may fill or advance what it is given.
    spelled: set[str]  # Its literal texts and keywords.
    # `a = b.c[key]`, `for a in b.c` and `b.c.append(a)` all give "a" the sources `b` and `b.c`.
    sources: dict[str, set[Dotted]]
    scope: dict[str, Any]  # The variables of its frames.

    def is_part_of(self, word: str, is_whole: Callable[[Any], bool]) -> bool:
        """Whether the loop takes this from such an object, or puts it into one."""
        words = [word]
        for each in words:
            for first, *way in self.sources.get(each, ()):
                value = reduce(
                    lambda x, name: attributes_of(x).get(name), way, self.scope.get(first)
                )
                if is_whole(value):
                    return True
                words += [first] * (first not in words)
        return False


def places_of_loop(frames: Sequence[FrameType]) -> Places:
    """`frames` are the program's own, while its loop waits for a step."""
    scope = {k: x for each in frames for k, x in (each.f_globals | variables(each)).items()}
    places, classes = Places(set(), set(), set(), defaultdict(set), scope), dict[ast.AST, str]()
    todo: list[ast.AST] = []
    functions = defaultdict[str, list[ast.AST]](list)
    for file, tree in _own_trees():
        lines = [each.f_lineno for each in frames if each.f_globals.get("__file__") == file]
        for node in ast.walk(tree):
            if isinstance(node, ast.ClassDef):
                classes |= dict.fromkeys(ast.walk(node), node.name)
            elif isinstance(node, ast.For | ast.While | ast.FunctionDef):
                is_running = any(node.lineno <= each <= (node.end_lineno or 0) for each in lines)
                if not isinstance(node, ast.FunctionDef):
                    todo += [node] * is_running
                elif not is_running:
                    (todo if _CALLED_UNNAMED.fullmatch(node.name) else functions[node.name]).append(
                        node
                    )
            elif isinstance(node, ast.Call) and _word(node.func).startswith(_CALLING_BACK):
                todo += node.args
    helpers = dict(functions)
    for top in todo:
        nodes = list(ast.walk(top))
        shared = {x for n in nodes if isinstance(n, ast.Global | ast.Nonlocal) for x in n.names}
        for node in nodes:
            match node:
                case ast.Name() | ast.Attribute() | ast.Subscript():
                    places.named.add(_word(node))
                    todo += functions.pop(_word(node), ())
                case ast.Constant(value=str(text)) | ast.keyword(arg=str(text)):
                    places.spelled.add(text)
                case ast.Call(func=ast.Name(id=name)):
                    for helper in helpers.get(name, ()):
                        places.assigned.update(_assigned_in_arguments(node, helper))
            for part, whole in _parts_in(node):
                if not isinstance(part, ast.Subscript) or _word(part) != _word(part.value):
                    places.sources[_word(part)].update(_sources_of(whole))
            for owner, key in _assigned_by(node):
                if owner != VARIABLE or key in shared or not isinstance(top, ast.FunctionDef):
                    places.assigned.add(
                        (classes.get(node, owner) if owner == "self" else owner, key)
                    )
    return places


def _own_trees() -> Iterator[tuple[str, ast.AST]]:
    for module in map(attributes_of, list(sys.modules.values())):
        if type(file := module.get("__file__")) is str and is_own_file(file):
            with suppress(SyntaxError, ValueError):
                yield file, ast.parse("".join(linecache.getlines(file, module)))


def _assigned_in_arguments(call: ast.Call, helper: ast.AST) -> Iterator[tuple[str, str]]:
    assert isinstance(helper, ast.FunctionDef)
    given = {own.arg: _word(x) for own, x in zip(helper.args.args, call.args, strict=False)}
    found = (each for node in ast.walk(helper) for each in _assigned_by(node))
    return ((given[owner], key) for owner, key in found if owner in given)


def _assigned_by(node: ast.AST) -> Iterator[tuple[str, str]]:
    match node:
        case ast.Name(id=name, ctx=ast.Store() | ast.Del()):
            yield VARIABLE, name
        case ast.Attribute(value=owner, attr=name, ctx=ast.Store() | ast.Del()):
            yield _word(owner), name
        case ast.Subscript(value=owner, slice=key, ctx=ast.Store() | ast.Del()):
            yield _word(owner), f"[{key.value!s}" if isinstance(key, ast.Constant) else ANY_KEY
        case ast.Call(func=ast.Attribute(value=owner, attr=method)) if method in _FILLING:
            yield _word(owner), ANY_KEY


def _parts_in(node: ast.AST) -> Iterator[tuple[ast.AST, ast.AST]]:
    """Pairs of a place, and an expression that leads into what then holds the same object."""
    match node:
        case ast.Assign(targets=targets, value=value):
            places = [x for each in targets for x in _unpacked(each)]
            yield from product(places, [value])
            inner = [x for x in places if type(x) is not ast.Name]
            yield from product([x for x in (*places, *_unpacked(value)) if x not in inner], inner)
        case ast.For(target=target, iter=value) | ast.NamedExpr(target=target, value=value):
            yield from product(_unpacked(target), [value])
        case ast.Call(func=ast.Attribute(value=owner, attr=name), args=args) if name in _PUTTING:
            yield from product([x for each in args for x in _unpacked(each)], [owner])


def _unpacked(node: ast.AST) -> list[ast.AST]:
    if isinstance(node, ast.Tuple):
        return [x for each in node.elts for x in _unpacked(each)]
    return [node]


def _sources_of(node: ast.AST) -> Iterator[Dotted]:
    match node:
        case ast.Name(id=name):
            yield (name,)
        case ast.Attribute(value=owner, attr=name):
            yield from (x for each in _sources_of(owner) for x in (each, (*each, name)))
        case ast.Subscript(value=owner):
            yield from _sources_of(owner)
        case ast.Call(func=ast.Attribute(value=owner, attr=name)) if name in _TAKING:
            yield from _sources_of(owner)
        case ast.Call(func=ast.Name(id=name), args=args) if name in _WALKING:
            yield from (x for each in args for x in _sources_of(each))
        case ast.Tuple(elts=items):
            yield from (x for each in items for x in _sources_of(each))


def _word(node: ast.AST) -> str:
    """The last name or key that it spells out."""
    match node:
        case ast.Name(id=word) | ast.Attribute(attr=word):
            return word
        case ast.Subscript(slice=ast.Constant(value=str(key))):
            return key
        case ast.Subscript(value=owner):
            return _word(owner)
    return "(unnamed)"
