"""Finds the filled caches whose functions read what passes change. See `parts/memos.py`."""

import ast
import gc
import linecache
import re
from functools import cache
from types import CodeType, FunctionType
from typing import Any

from samestep.state.outside.census import has_identity
from samestep.state.outside.changes import Search
from samestep.state.outside.kinds import is_own_code
from samestep.state.outside.parts import memos
from samestep.state.outside.parts.process import Stack, codes_in, dotted_names
from samestep.state.outside.relative import nodes_of, scopes_in, scopes_of
from samestep.state.outside.saved import Saved

_DRAWS = re.compile(r"((np|numpy)\.)?random\.(?!default_rng)[a-z]\w*|torch\.rand\w*")
_CONSTANT = {"config", "device", "dtype", "shape"}
_SEEDS = {"seed", "manual_seed"}


def find_data_among_memos(search: Search, stack: Stack, saved: Saved) -> bool:
    """Takes their counts out of the search. If it finds any, the search must be made again."""
    filled = [search.owners[x.path][0] for x in search.changes if x.key == memos.MISSES]
    search.changes = [each for each in search.changes if each.key != memos.MISSES]
    if not filled:
        return False
    names = (x.name for x in (*search.changes, *search.refused) if not x.is_quiet)
    changing = [set(re.sub(r"\[.*?\]", "", name).split(".")[-2:]) for name in names]
    changing += ({x} for each in stack.frames for x in _set_in_loop(each.f_code, each.f_lineno))
    found = [each for each in filled if _reads(each.__wrapped__, changing, saved)]
    memos.are_data.update(found)
    return bool(found)


def _reads(first: FunctionType, changing: list[set[str]], saved: Saved) -> bool:
    for function in (todo := [first]):
        codes, scope = codes_in(function.__code__), function.__globals__
        cells = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
        held = {name: x for name, cell in cells for x in gc.get_referents(cell)}
        words = {*held, *(name for code in codes for name in code.co_names)}
        dotted = [name for code in codes for name in dotted_names(code)]
        variables = {x[0] for x in dotted if _CONSTANT.isdisjoint(x[1:])} & words
        values: list[Any] = [held.get(each, scope.get(each)) for each in variables]
        draws = any(_DRAWS.fullmatch(".".join(x)) for x in dotted) and not words & _SEEDS
        if draws or any(each <= (words if len(each) > 1 else variables) for each in changing):
            return True
        if any(has_identity(each) and saved.holds(each) for each in values):
            return True
        todo += {x for x in values if type(x) is FunctionType and is_own_code(x)} - {*todo}
    return False


@cache
def _set_in_loop(code: CodeType, line: int) -> set[str]:
    """The variables of the loops around this line."""
    scopes = scopes_of(code, scopes_in("".join(linecache.getlines(code.co_filename))))
    loops = (x for each in scopes for x in nodes_of(each) if isinstance(x, ast.For | ast.While))
    nodes = (
        x for each in loops if each.lineno <= line <= (each.end_lineno or 0) for x in nodes_of(each)
    )
    return {each.id for each in nodes if type(each) is ast.Name and type(each.ctx) is ast.Store}
