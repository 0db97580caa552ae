"""Finds where a pass reads on from a place that no checkpoint holds, as in a database's cursor.

It does not, if it is sure to have made that object or to have set its place, earlier in the pass.
"""

import ast
import re
from collections.abc import Iterator
from typing import Any

from samestep.state.outside.effects.calls import Calls, Library, Meaning, Own
from samestep.state.outside.effects.loop import Loop
from samestep.state.outside.effects.source import FUNCTIONS, Source, last_word
from samestep.state.outside.parts.held import is_also_written
from samestep.state.outside.parts.places import has_unsaved_place
from samestep.state.outside.parts.running import takes_from_unsaved_place

# A program that has such an object has one of these words.
MAY_HAVE_PLACES = re.compile(r"fetch|execute|cursor|mmap|tempfile|os\.(read|lseek)|\+[bt]?['\"]")
_READS = re.compile(r"fetch(one|many|all)|read(line|lines|into|_byte)?")
_PLACES = "execute", "seek"
_UNSAVED = re.compile(r"_io\.BufferedRandom|mmap\.|tempfile\.")
_TAKE_ITEMS = "next", "islice"


def lost_places(source: Source, loop: Loop, calls: Calls) -> Iterator[str]:
    for node in source.nodes:
        if (read := _read_by(node)) is None or not (last_word(read) or type(read) is ast.Subscript):
            continue
        is_lazy = type(source.parents[node]) is ast.GeneratorExp
        is_kept = is_lazy and type(source.parents[source.parents[node]]) is ast.Assign
        if is_kept or loop.may_run(node):
            verb = ast.unparse(node.func) if type(node) is ast.Call else ""
            meanings = calls.meanings(read)
            is_cursor = ".fetch" in verb and Own not in map(type, meanings)
            is_unsaved = is_cursor or any(_is_unsaved(each, verb) for each in meanings)
            if is_unsaved and not _is_placed(read, source, loop):
                yield ast.unparse(read)


def _read_by(node: ast.AST) -> ast.expr | None:
    match node:
        case ast.Call(ast.Attribute(ast.Name("os"), "read" | "readv" | "lseek"), [number, *_]):
            return None if _placed_by(node) else number
        case ast.Call(ast.Attribute(owner, verb)) if _READS.fullmatch(verb):
            return owner
        case ast.Call(function, [items, *_]) if last_word(function) in _TAKE_ITEMS:
            return items
        case ast.For(_, items) | ast.comprehension(_, items) | ast.YieldFrom(items):
            return items
    return None


def _placed_by(node: ast.AST) -> ast.AST | None:
    match node:
        case ast.Call(ast.Attribute(_, "lseek" | "seek"), [_, *_, whence]) if ast.unparse(
            whence
        ).endswith(("1", "CUR")):
            return None
        case ast.Call(ast.Attribute(_, "lseek"), [number, *_]):
            return number
        case ast.Call(ast.Attribute(owner, verb)) if verb in _PLACES:
            return owner
    return node if type(getattr(node, "ctx", None)) is ast.Store else None


def _is_unsaved(meaning: Meaning, verb: str) -> bool:
    if isinstance(meaning, Library):
        return bool(_READS.search(verb) and _UNSAVED.match(meaning.name))
    value: Any = meaning.value if isinstance(meaning, Own) else None
    if verb.startswith("os."):
        return is_also_written(value)
    return has_unsaved_place(value) or takes_from_unsaved_place(value)


def _is_placed(read: ast.AST, source: Source, loop: Loop, depth: int = 3) -> bool:
    """By a statement that lies on every way there. For an argument, each caller may have it."""
    text, inner = ast.unparse(read), read
    for outer in source.around(read):
        before = [
            *getattr(outer, "items", ()),
            *(x.target for x in getattr(outer, "generators", ())),
        ]
        before += [outer.target] if type(outer) is ast.For else []
        for _, block in ast.iter_fields(outer):
            if type(block) is list and inner in block:
                before += (x for each in block[: block.index(inner)] for x in _surely_run(each))
        placed = (_placed_by(x) for each in before for x in ast.walk(each))
        if not loop.may_run(inner):
            return False
        if any(each and ast.unparse(each) == text for each in placed):
            return True
        if outer in loop.passes or (isinstance(outer, ast.For | ast.While) and _yields(outer)):
            return False
        if isinstance(outer, FUNCTIONS):
            is_argument = depth > 0 and text in (each.arg for each in outer.args.args)
            given = source.given.get(source.place_of(read), []) if is_argument else []
            return bool(given) and all(
                loop.may_run(x) if type(x) is ast.Call else _is_placed(x, source, loop, depth - 1)
                for x in given
            )
        inner = outer
    return False


def _surely_run(node: ast.AST) -> list[ast.AST]:
    if isinstance(node, ast.With | ast.Try):
        return [x for each in node.body for x in _surely_run(each)]
    return [] if hasattr(node, "body") or type(node) is ast.Match else [node]


def _yields(node: ast.AST) -> bool:
    return any(type(each) is ast.Yield for each in ast.walk(node))
