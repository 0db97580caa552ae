"""Whether the source makes a value anew before each use, so that its restored one does no harm."""

import ast
import re
from collections.abc import Collection, Iterator

from samestep.state.outside.relative import word_of

_FIRST_RANK = re.compile(r"(\w+\.)*(global_)?rank == 0", re.IGNORECASE)


def is_behind_settings(block: ast.If, settings: Collection[str]) -> bool:
    """Whether its test has only these words, which no pass has changed, and it sets none."""
    stored = {word_of(x) for x in ast.walk(block) if type(getattr(x, "ctx", None)) is ast.Store}
    words = set(map(word_of, _operands(block.test)))
    return all(each in settings for each in words) and not words & stored


def _operands(test: ast.expr) -> Iterator[ast.expr]:
    match test:
        case ast.BoolOp(_, values):
            yield from (x for each in values for x in _operands(each))
        case ast.UnaryOp(ast.Not(), value):
            yield from _operands(value)
        case ast.Name() | ast.Attribute():
            yield test
        case _:
            yield ast.Constant(None)


def is_used_only_here(assignment: ast.stmt, block: ast.If, program: list[ast.AST]) -> bool:
    """Whether the rest of the block reads its target, and elsewhere only rank 0 does."""
    match assignment:
        case ast.Assign([ast.Name() | ast.Attribute() as target]):
            word, spelled = word_of(target), ast.unparse(target)
        case _:
            return False
    reads = {x for x in program if _reads(x, word)}
    rest = block.body[block.body.index(assignment) + 1 :]
    fresh = {x for each in rest for x in _run_with(each) if x in reads}
    firsts = (
        x for x in program if type(x) is ast.If and _FIRST_RANK.fullmatch(ast.unparse(x.test))
    )
    reads.difference_update(x for first in firsts for each in first.body for x in ast.walk(each))
    return bool(fresh) and all(x in fresh and ast.unparse(x) == spelled for x in reads)


def _reads(node: ast.AST, word: str) -> bool:
    match node:
        case ast.Attribute(ast.Name("os" | "sys")):
            return False
        case ast.Name(name, ast.Load()) | ast.Attribute(_, name, ast.Load()) | ast.alias(name):
            return name == word
    return type(node) is ast.Constant and node.value == word


def _run_with(node: ast.AST) -> Iterator[ast.AST]:
    """A function that is made here may be called in a later pass."""
    if not isinstance(node, ast.Lambda | ast.FunctionDef | ast.AsyncFunctionDef | ast.GeneratorExp):
        yield node
        for each in ast.iter_child_nodes(node):
            yield from _run_with(each)
