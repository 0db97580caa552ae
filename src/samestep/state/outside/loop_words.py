"""What the source of the program's loop names, with that of the functions that it may call."""

import ast
import linecache
import sys
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from types import FrameType
from typing import NamedTuple

from samestep.state.outside.kinds import attributes_of
from samestep.system.own_code import is_own_file

_FILLING = {"add", "append", "appendleft", "extend", "insert", "put", "setdefault", "update"}
_FILLING_ARGUMENT = {"heappush", "heappushpop", "heapreplace", "insort", "shuffle"}
_CALLING_BACK = "register_", "defaultdict"  # A pass may call what these were given before it.
_CALLED_UNNAMED = "forward", "__call__", "__iter__", "__next__", "__enter__", "__exit__"


class Words(NamedTuple):
    named: set[str]
    written: set[str]  # The variables, attributes and keys that it assigns or fills.


def words_of_loop(frames: Sequence[FrameType]) -> Words:
    """`frames` are the program's own, while its loop waits for a step."""
    trees, words = dict(_own_trees()), Words(set(), set())
    todo: list[ast.AST] = [ast.Name(each, ast.Load()) for each in _CALLED_UNNAMED]
    functions = defaultdict(list)
    for file, tree in trees.items():
        lines = [each.f_lineno for each in frames if each.f_globals.get("__file__") == file]
        for node in ast.walk(tree):
            if isinstance(node, ast.For | ast.While | ast.FunctionDef):
                is_running = any(node.lineno <= each <= (node.end_lineno or 0) for each in lines)
                if not isinstance(node, ast.FunctionDef):
                    todo += [node] * is_running
                elif not is_running:
                    functions[node.name].append(node)
            elif isinstance(node, ast.Call) and _word(node.func).startswith(_CALLING_BACK):
                todo += node.args
    helpers = dict(functions)
    for top in todo:
        nodes = list(ast.walk(top))
        shared = {x for n in nodes if isinstance(n, ast.Global | ast.Nonlocal) for x in n.names}
        for node in nodes:
            if isinstance(node, ast.Name | ast.Attribute):
                words.named.add(_word(node))
                todo += functions.pop(_word(node), ())
            if isinstance(node, ast.Call) and isinstance(node.func, ast.Name):
                for helper in helpers.get(node.func.id, ()):
                    words.written.update(_filled_arguments(node, helper))
            is_local = isinstance(top, ast.FunctionDef) and isinstance(node, ast.Name)
            if (word := _written_by(node)) and (word in shared or not is_local):
                words.written.add(word)
    return words


def _own_trees() -> Iterator[tuple[str, ast.AST]]:
    for module in map(attributes_of, list(sys.modules.values())):
        if type(file := module.get("__file__")) is str and is_own_file(file):
            with suppress(SyntaxError, ValueError):
                yield file, ast.parse("".join(linecache.getlines(file, module)))


def _filled_arguments(call: ast.Call, helper: ast.FunctionDef) -> Iterator[str]:
    filled = {_written_by(each) for each in ast.walk(helper) if not isinstance(each, ast.Name)}
    pairs = zip(helper.args.args, call.args, strict=False)
    return filter(None, (_word(given) for parameter, given in pairs if parameter.arg in filled))


def _written_by(node: ast.AST) -> str:
    if isinstance(getattr(node, "ctx", None), ast.Store | ast.Del):
        return _word(node)
    match node:
        case ast.Call(func=ast.Attribute(value=owner, attr=method)) if method in _FILLING:
            return _word(owner)
        case ast.Call(func=function, args=[first, *_]) if _word(function) in _FILLING_ARGUMENT:
            return _word(first)
    return ""


def _word(node: ast.AST) -> str:
    """The last name or key that it spells out."""
    match node:
        case ast.Name(id=word) | ast.Attribute(attr=word):
            return word
        case ast.Subscript(value=owner, slice=ast.Constant(value=str(key))):
            return "os.environ." * (_word(owner) == "environ") + key
        case ast.Subscript(value=owner):
            return _word(owner)
    return ""
