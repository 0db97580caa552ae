"""Where the program waits for a step. A new process is restored where it first does.

If the saver waited elsewhere, the new process would run other code with its data.
"""

import ast
import dis
import linecache
import math
from collections import deque
from collections.abc import Sequence
from functools import cache, reduce
from inspect import CO_GENERATOR
from itertools import chain, groupby, pairwise
from types import CodeType, FrameType, GeneratorType

import numpy as np

from samestep.core.entries import digest_of
from samestep.state.outside.frames import (
    instruction_at,
    is_dropped,
    names_between,
    open_loops,
    result_depth,
)
from samestep.state.outside.interpreter import IS_KNOWN
from samestep.state.outside.parts import is_ours
from samestep.state.outside.parts.iterators import wrapped_by
from samestep.state.outside.parts.running import iterator_of, on_stack
from samestep.state.outside.relative import scopes_in
from samestep.system.own_code import is_own

Waits = Sequence[tuple[CodeType, int]]  # Each running function of the program's, with its offset.

_GATHERING = sum, list, tuple, set, dict, sorted, min, max, math.fsum, np.fromiter, deque, reduce


def waits_of(frames: Sequence[FrameType]) -> Waits:
    return [(each.f_code, each.f_lasti) for each in frames]


def is_same(first: Waits, now: Waits) -> bool:
    """Python has two copies of a `while`'s test, at one position in the source."""
    return [(x[0], _place(*x)) for x in first] == [(x[0], _place(*x)) for x in now]


def _place(code: CodeType, offset: int) -> object:
    at = instruction_at(code, offset).positions
    return _twins("".join(linecache.getlines(code.co_filename))).get(at, at)


@cache
def _twins(source: str) -> dict[object, object]:
    """A `while` may end with the statement that stands before it. The same follows on both.

    This has the positions in the last, each with its twin in the first.
    """
    found: dict[object, object] = {}
    nodes = ast.walk(scopes_in(source)[0]) if "while" in source else ()
    for block in (x for node in nodes for _, x in ast.iter_fields(node) if type(x) is list):
        for first, loop in pairwise(block):
            is_plain = type(loop) is ast.While and not hasattr(first, "body")
            if is_plain and ast.dump(first) == ast.dump(loop.body[-1]):
                found.update(zip(_positions(loop.body[-1]), _positions(first), strict=True))
    return found


def _positions(statement: ast.stmt) -> list[dis.Positions]:
    calls = (each for each in ast.walk(statement) if type(each) is ast.Call)
    return [dis.Positions(x.lineno, x.end_lineno, x.col_offset, x.end_col_offset) for x in calls]


def mark_of(waits: Waits) -> int:
    """It goes by the text of those lines, so it outlasts an edit of any other."""
    found = []
    for code, offset in waits:
        at = instruction_at(code, offset).positions
        lines = [x.strip() for x in linecache.getlines(code.co_filename)[: at and at.lineno]]
        found.append((code.co_name, lines[-1:], lines and lines.count(lines[-1])))
    return digest_of(found)


def names_on_the_way(first: Waits, frames: Sequence[FrameType]) -> set[str] | None:
    """Those that a new process uses before it hands its first step to the loop that now waits.

    That is how `groupby` works, and a look at the first step that `chain` puts back. None if the
    step would go to other code.
    """
    now, depth = waits_of(frames), len(first) - 1
    loops = ((x, loop) for x in frames for loop in open_loops(x.f_code, x.f_lasti) if loop.waits)
    inner = {type(x) for frame, loop in loops for x in wrapped_by(iterator_of(frame, loop).held)}
    now = [each for each in now if is_own(each[0])]
    if inner.isdisjoint([groupby, chain]) or not 0 <= depth < len(now):
        return None
    (code, start), (other, end) = first[depth], now[depth]
    if code is not other or start > end or not is_same(first[:depth], now[:depth]):
        return None
    names = names_between(code, start, end)
    names.update(*(names_between(called, 0, offset) for called, offset in now[depth + 1 :]))
    return names.difference(*(x.targets for x in open_loops(code, start) if x.waits))


def is_gathered_unseen(frames: Sequence[FrameType]) -> bool:
    """Whether a library holds the passes' values so far, as in `sum(train(x) for x in steps)`."""
    for caller, called in pairwise(frames):
        if not is_own(code := caller.f_code):
            yields = is_own(called.f_code) and called.f_code.co_flags & CO_GENERATOR
            if yields and not code.co_flags & CO_GENERATOR and code.co_name != "__next__":
                return True
        elif is_gathering(caller) and not _only_drains(caller):
            return True
    return False


def is_gathering(caller: FrameType) -> bool:
    """Whether it is in a call such as `sum` or `list`, which has a loop and no frame."""
    code, offset = caller.f_code, caller.f_lasti
    if not (IS_KNOWN and instruction_at(code, offset).opname.startswith("CALL")):
        return False
    depth = result_depth(code, offset)
    # They may be stale, so they are only compared.
    addresses = {on_stack(caller, at).number for at in (depth, depth + 1)}
    return not addresses.isdisjoint(map(id, _GATHERING))


def _only_drains(caller: FrameType) -> bool:
    """As `list(steps)` does, if nothing takes the list. A `map` in between may hold a count."""
    code, offset = caller.f_code, caller.f_lasti
    if not is_dropped(code, offset) or instruction_at(code, offset).opname == "CALL_FUNCTION_EX":
        return False
    source = on_stack(caller, result_depth(code, offset) + 2).held
    return type(source) is GeneratorType or is_ours(source)
