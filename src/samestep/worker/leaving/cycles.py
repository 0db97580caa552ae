"""The lines of the loops in code whose source cannot be read, from its jumps.

A block that ends in `break` is no part of its loop's cycle, and may look just like the code after
the loop. So each loop gets two bounds: the last line that must lie in it, and the first that
cannot. Most often no code lies between them. See journal/bugs/05-break-behind-wrappers.md.
"""

import dis
import re
import sys
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from itertools import pairwise
from types import CodeType
from typing import NamedTuple

Edges = dict[int, set[int]]

_EXIT = re.compile("RETURN_(VALUE|CONST)|RAISE_|RERAISE")
_JUMP = re.compile("JUMP_(FOR|BACK)WARD")
_BACK = re.compile(".*JUMP_BACKWARD(?!_NO_)")
_GLUE = re.compile("JUMP_|NOP|LOAD_CONST|RETURN_")  # These may have the line of what ran before.
_COLLECTS = "LIST_APPEND", "SET_ADD", "MAP_ADD"
_LONGEST_COPY = 4  # Python puts a copy of an exit that is no longer in place of a jump to it.


class LoopLines(NamedTuple):
    """The lines of a `for` or `while` statement, without its `else`, or of a comprehension."""

    whole: range
    body: range  # Empty for a comprehension.
    doubtful: range = range(0)  # The last of both, if those may come after the loop instead.


def loop_lines(code: CodeType) -> Iterator[LoopLines]:
    flow = _Flow(code)
    statements: dict[int, set[int]] = defaultdict(set)  # A `continue` has a head of its own.
    for head in flow.heads():
        lines = flow.lines(cycle := flow.cycle(head))
        if lines and flow.is_comprehension(head, cycle):
            yield LoopLines(range(min(lines), max(lines) + 1), range(0))
        elif lines:
            statements[min(lines)].add(head)
    for first, heads in statements.items():
        yield flow.statement(first, heads)


class _Flow:
    """The control-flow graph. An instruction is known by its offset."""

    def __init__(self, code: CodeType) -> None:
        self._code = code
        self._listing = listing = {each.offset: each for each in dis.get_instructions(code)}
        self._places = {
            at: (where.lineno, where.col_offset or 0, where.end_lineno or where.lineno)
            for at, each in listing.items()
            if (where := each.positions) and where.lineno
        }
        names = {at: each.opname for at, each in listing.items()}
        self._exits = {at for at in listing if _EXIT.match(names[at])}
        usual, raising = jumps_in(code)
        self._next, self._after = edges_of(usual), edges_of(usual + raising)
        self._before = edges_of((to, at) for at, to in usual + raising)
        self._back = [listing[at] for at in reached(self._after, [0]) if _BACK.match(names[at])]

    def heads(self) -> set[int]:
        found = {at for at, each in self._listing.items() if each.opname == "FOR_ITER"}
        return {self._skip_prefix(self._listing[at].argval) for at in self._back_jumps()} | found

    def lines(self, offsets: Iterable[int]) -> set[int]:
        return {self._places[at][0] for at in offsets if at in self._places}

    def cycle(self, head: int) -> set[int]:
        """Empty if it is only a handler of exceptions that goes back to where it came from."""
        outside = reached(self._after, [0], {head})
        ends = {at for at in self._back_jumps({head}) if at not in outside}
        is_loop = ends or self._name(head) == "FOR_ITER"
        return reached(self._before, ends - {head}, {head}) | {head} if is_loop else set()

    def is_comprehension(self, head: int, cycle: set[int]) -> bool:
        collects = (self._places[at] for at in cycle if self._name(at) in _COLLECTS)
        return self._name(head) == "FOR_ITER" and (
            self._code.co_name.endswith(("comp>", "expr>"))
            or any(place < self._places[head] for place in collects)
        )

    def statement(self, first: int, heads: set[int]) -> LoopLines:
        cycle = set[int]().union(*map(self.cycle, heads))
        lines = sorted(self.lines(cycle))
        onward = reached(self._after, heads) & self._places.keys()
        outside = self.lines(reached(self._after, [0, *(ends := self._ends(heads, cycle))], heads))
        laid_within, laid_after = self._layout(first, heads)
        stop = min((x for x in outside | laid_after if x > lines[-1]), default=sys.maxsize)
        # The statement after a loop that can end by itself is always among those outside.
        last = stop - 1 if ends else max([lines[-1], *(x for x in laid_within if x < stop)])
        # What begins in the body ends in it. In Python 3.11, the header spans the whole statement.
        for line, _, end in sorted(self._places[at] for at in onward):
            if first <= line <= last:
                last = max(last, min(end, stop - 1))
            if line == first < lines[-1] <= end:
                stop = min(stop, end + 1)
        stop = 1 + max(line for line in self.lines(onward) if line < stop)
        begins = min(x for x in self.lines(onward) if x > first or x == stop - 1)
        return LoopLines(range(first, stop), range(begins, stop), range(min(last + 1, stop), stop))

    def _ends(self, heads: set[int], cycle: set[int]) -> set[int]:
        """Where the loop goes when its iterator is spent or its test fails."""
        if spent := {x.argval for at in heads if (x := self._listing[at]).opname == "FOR_ITER"}:
            return spent
        first = min(self.lines(cycle))
        return {to for at in cycle if self.lines([at]) == {first} for to in self._next[at]} - cycle

    def _layout(self, first: int, heads: set[int]) -> tuple[set[int], set[int]]:
        """The lines of the code before and after the jump that closes the loop, if it has one.

        Code lies in the source's order, but for handlers of exceptions and copies of short exits.
        """
        usual = reached(self._next, heads)
        closing = [at for at in self._back_jumps(heads) & usual if self.lines([at]) == {first}]
        if not closing:
            return set(), set()
        copies = set(self._exits)
        for _ in range(_LONGEST_COPY):
            copies |= {at for at in usual if self._next[at] <= copies}
        within = {at for at in usual - copies if min(heads) <= at <= max(closing)}
        after = (at for at in usual if at > max(closing) and not _GLUE.match(self._name(at)))
        return self.lines(within), self.lines(after) - self.lines(within)

    def _name(self, at: int) -> str:
        return self._listing[at].opname

    def _back_jumps(self, heads: Collection[int] = ()) -> set[int]:
        return {x.offset for x in self._back if not heads or self._skip_prefix(x.argval) in heads}

    def _skip_prefix(self, at: int) -> int:
        return self._skip_prefix(at + 2) if self._name(at) == "EXTENDED_ARG" else at


def jumps_in(code: CodeType) -> tuple[list[tuple[int, int]], list[tuple[int, int]]]:
    """From which offset it can go to which: in the usual way, and by an exception."""
    listing = {each.offset: each for each in dis.get_instructions(code)}
    ends = {at for at, x in listing.items() if _EXIT.match(x.opname) or _JUMP.match(x.opname)}
    usual = [(at, to) for at, to in pairwise(listing) if at not in ends]
    usual += [(at, each.argval) for at, each in listing.items() if each.opcode in dis.hasjrel]
    entries = dis.Bytecode(code).exception_entries  # type: ignore[attr-defined]
    return usual, [(at, x.target) for x in entries for at in range(x.start, x.end) if at in listing]


def edges_of(pairs: Iterable[tuple[int, int]]) -> Edges:
    edges: Edges = defaultdict(set)
    for at, to in pairs:
        edges[at].add(to)
    return edges


def reached(edges: Edges, starts: Iterable[int], avoiding: Collection[int] = ()) -> set[int]:
    seen = set(todo := list(starts))
    for at in todo:
        todo += (new := edges[at].difference(seen, avoiding))
        seen |= new
    return seen
