"""The lines of the loops in code whose source cannot be read, from its jumps.

A block that ends in `break` is no part of its loop's cycle. So a loop reaches down to the first
line that can run without its body. `while True` has no such line, and its indentation decides.
"""

import dis
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise
from types import CodeType

Edges = dict[int, set[int]]

_DEAD_END = re.compile("RETURN_(VALUE|CONST)|RAISE_|RERAISE|JUMP_(FOR|BACK)WARD")
_USUAL_INDENT = 4  # A body may have only lines such as `if x:`, whose code begins further right.
_COLLECTS = "LIST_APPEND", "SET_ADD", "MAP_ADD"


def loop_lines(code: CodeType) -> Iterator[tuple[range, range]]:
    """Each loop's lines, and those of its body. A comprehension has no body."""
    listing = {each.offset: each for each in dis.get_instructions(code)}
    places = {
        at: (where.lineno, where.col_offset or 0)
        for at, each in listing.items()
        if (where := each.positions) and where.lineno
    }
    after, before = _edges(code, listing)
    jumps = [x for x in listing.values() if re.search("JUMP_BACKWARD(?!_NO_)", x.opname)]
    for head in {each.argval for each in jumps}:
        outside = _reached(after, [0], head)
        ends = [x.offset for x in jumps if x.argval == head and x.offset not in outside]
        if not ends:
            continue  # A handler of exceptions goes back to where it came from.
        cycle = (_reached(before, ends, head) | {head}) & places.keys()
        top = next(x for x in listing.values() if x.offset >= head and x.opname != "EXTENDED_ARG")
        lines = sorted({places[at][0] for at in cycle})
        if top.opname == "FOR_ITER":
            collects = (places[at] for at in cycle if listing[at].opname in _COLLECTS)
            if code.co_name.endswith(("comp>", "expr>")) or any(
                place < places[top.offset] for place in collects
            ):
                yield range(lines[0], lines[-1] + 1), range(0)
                continue
            outside |= _reached(after, [top.argval], head)
        first, *body = lines
        inside = sorted(places[at] for at in _reached(after, [head]) & places.keys())
        past = [places[at][0] for at in outside & places.keys() if places[at][0] > lines[-1]]
        if top.opname != "FOR_ITER":
            header = [listing[at] for at in cycle if places[at][0] == first]
            columns = (x for line, x in inside if line in (body or lines))
            indent = min(*columns, min(map(_keyword_column, header)) + _USUAL_INDENT)
            past += (line for line, x in inside if line > lines[-1] and x < indent)
        stop = 1 + max(line for line, _ in inside if line < min(past, default=line + 1))
        yield range(first, stop), range((body or lines)[0], stop)


def _keyword_column(instruction: dis.Instruction) -> int:
    """Of a `while`. Its instructions have the place of the whole statement, or that of its test."""
    line, last_line, column, _ = instruction.positions or dis.Positions()
    return (column or 0) - len("while ") * (line == last_line)


def _edges(code: CodeType, listing: dict[int, dis.Instruction]) -> tuple[Edges, Edges]:
    """The offsets that may run just after each, and those that may run just before it."""
    pairs = [(at, to) for at, to in pairwise(listing) if not _DEAD_END.match(listing[at].opname)]
    pairs += [(at, each.argval) for at, each in listing.items() if each.opcode in dis.hasjrel]
    for entry in dis.Bytecode(code).exception_entries:  # type: ignore[attr-defined]
        pairs += [(at, entry.target) for at in range(entry.start, entry.end) if at in listing]
    after: Edges = defaultdict(set)
    before: Edges = defaultdict(set)
    for at, to in pairs:
        after[at].add(to)
        before[to].add(at)
    return after, before


def _reached(edges: Edges, starts: Iterable[int], avoiding: int = -1) -> set[int]:
    seen = set(todo := list(starts))
    for at in todo:
        todo += (new := edges[at] - seen - {avoiding})
        seen |= new
    return seen
