"""Who sends which part of a vector to whom. No result depends on it.

The vector is cut into chunks. For each chunk every team has a head, who adds up the team's leaves.
A larger team's head is the head of one of its parts, and the head of all is the chunk's owner. The
partial sums flow up to the owner, and the result flows back the same way. With a vector of V bytes,
a machine whose slots make up one subtree sends and receives about 2V, whatever the teams are.

A long vector goes in waves, which are all cut alike. A wave is measured in cells, and each of the
smallest teams divides the cells among its members by their shares. A member's run is its slice.
A member sends all but its slice once for each of its subtrees, so more of those make it smaller.
"""

from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import accumulate, pairwise
from math import fsum

from samestep.core.reduce.teams import Team
from samestep.core.reduce.tree import Spans, cover_all

MIN_SLICE_BYTES = 64 << 10  # This gives a small vector only a few owners.
CHUNK_BYTES = 256 << 10
LOCAL_CHUNK_BYTES = 128 << 10  # With one machine, chunks only spread the work over threads,
_MOST_LOCAL_CHUNKS = 512  # and this many are enough.
_CELLS = 32  # In a slice of the usual size.
_SPREAD = 64  # How many first stripes there are to choose from.
GRAIN = 64  # Elements. Chunks start on multiples of it, as checksums need.


@dataclass(frozen=True, slots=True)
class Route:
    """One machine's part in one chunk, which holds elements `[start, stop)`."""

    start: int
    stop: int
    stripe: int  # Chunks with the same number, modulo the count of stripes, share a connection.
    parent: int | None  # None for the owner.
    children: tuple[int, ...]
    sources: tuple[tuple[int, Spans], ...]  # The children that have leaves, with their subtrees.
    subtrees: Spans  # The whole subtrees that the leaves at and below this machine make up.


_Role = tuple[int | None, tuple[int, ...], tuple[tuple[int, Spans], ...], Spans]


class Router:
    """Finds machine `me`'s routes. `spans` has each machine's leaves, possibly none.

    A `root` heads all its teams. So if it has the only leaf, that enters each other team once.
    """

    def __init__(
        self, everyone: Team, spans: Sequence[Spans], leaves: int, me: int, root: int | None = None
    ) -> None:
        self._spans, self._leaves, self._me, self._root = spans, leaves, me, root
        self._smallest = list(everyone.smallest())
        self._largest = max(len(team.members) for team in self._smallest)
        self._mine = [everyone]  # The teams that this machine is in, the smallest first.
        while parts := self._mine[0].parts:
            self._mine.insert(0, next(part for part in parts if me in part.members))
        self.team = self._mine[0].members
        self._subtrees: dict[Sequence[int], Spans] = {}
        self._starts: dict[int, list[int]] = {}  # Where slices start, by their team's first member.

    def gives_all_a_slice(self, size: int) -> bool:
        """Whether a vector of that many bytes is long enough to be cut by the machines' shares."""
        return size >= self._largest * MIN_SLICE_BYTES

    def routes(self, elements: range, itemsize: int, salt: int, shares: bytes) -> list[Route]:
        """A route for each chunk of these elements. `salt` spreads small vectors' owners."""
        machines, size = len(self._spans), len(elements) * itemsize
        # A root sends to all of a lone team itself, so slices would only make more chunks.
        is_star = self._root is not None and len(self._smallest) == 1
        count = 1 if is_star else min(max(size // MIN_SLICE_BYTES, 1), machines)
        local_bytes = max(LOCAL_CHUNK_BYTES, size // _MOST_LOCAL_CHUNKS)
        waves = max(1, -(-size // (count * (local_bytes if machines == 1 else CHUNK_BYTES))))
        # Each team's slices end elsewhere and so add chunks, which a coarser measure keeps few.
        fine = machines <= 2 * count or count < self._largest
        cells = self._largest * (_CELLS if fine else min(2 * count // self._largest, _CELLS))
        for team in self._smallest:
            weights = [float(shares[each] if shares else 1) for each in team.members]
            if self.gives_all_a_slice(size):
                subtrees = tuple(max(len(self._subtrees_of((x,))), 1) for x in team.members)
                weights = [a * b for a, b in zip(weights, _level_slices(subtrees), strict=True)]
            self._starts[team.members[0]] = _slice_starts(weights, cells)
        if self.gives_all_a_slice(size) and not is_star:
            firsts = self._chunk_starts(cells, count)
            lengths = [stop - start for start, stop in pairwise([*firsts, cells])]
        else:
            firsts, lengths = (
                [(salt + i * cells // count) % cells for i in range(count)],
                [1] * count,
            )

        ends, grains = [0, *accumulate(lengths * waves)], -(-len(elements) // GRAIN)
        bounds = [elements.start + grains * end // ends[-1] * GRAIN for end in ends]
        found, stripes = [], Counter[int]()
        for index, (start, stop) in enumerate(pairwise(bounds)):
            wave, piece = divmod(index, len(firsts))
            if start < stop or not elements:
                head = self._head(self._mine[0], firsts[piece], 0)
                role = self._role(head, firsts[piece], salt + wave + piece)
                stripe = salt % _SPREAD + stripes[head]
                found.append(Route(start, min(stop, elements.stop), stripe, *role))
                stripes[head] += 1
        return found

    def _chunk_starts(self, cells: int, count: int) -> list[int]:
        """Cuts a wave wherever a slice starts, and then into chunks of about one `count`-th."""
        starts: list[int] = []
        for start, stop in pairwise(sorted({cells}.union(*self._starts.values()))):
            pieces = min(max(round((stop - start) * count / cells), 1), stop - start)
            starts += (start + (stop - start) * piece // pieces for piece in range(pieces))
        return starts

    def _head(self, team: Team, cell: int, turn: int) -> int:
        """A team's parts take turns to give it a head. Each digit of `turn` serves one level."""
        if self._root is not None and self._root in team.members:
            return self._root
        while team.parts:
            turn, part = divmod(turn, len(team.parts))
            team = team.parts[part]
        return team.members[bisect_right(self._starts[team.members[0]], cell) - 1]

    def _role(self, head: int, cell: int, turn: int) -> _Role:
        """The last four fields of a `Route`. `head` is that of this machine's smallest team."""
        me, led = self._me, self._mine[0]
        if head != me:
            return head, (), (), self._subtrees_of((me,))
        turns = [turn]
        for team in reversed(self._mine[1:]):
            turns.insert(0, turns[0] // len(team.parts))
        # Each machine serves the one after it first, so that no receiver is everyone's first.
        place = led.members.index(me)
        mates = *led.members[place + 1 :], *led.members[:place]
        below: dict[int, Sequence[int]] = {mate: (mate,) for mate in mates}
        parent = None
        for team, (inner_turn, own_turn) in zip(self._mine[1:], pairwise(turns), strict=True):
            if (head := self._head(team, cell, own_turn)) != me:
                parent = head
                break
            others = (part for part in team.parts if part is not led)
            # Those who are furthest away get the result first, since they must pass it on.
            below = {self._head(part, cell, inner_turn): part.members for part in others} | below
            led = team
        held = ((child, self._subtrees_of(members)) for child, members in below.items())
        sources = tuple((child, subtrees) for child, subtrees in held if subtrees)
        return parent, tuple(below), sources, self._subtrees_of(led.members)

    def _subtrees_of(self, members: Sequence[int]) -> Spans:
        if members not in self._subtrees:
            spans = (span for machine in members for span in self._spans[machine])
            self._subtrees[members] = cover_all(spans, self._leaves)
        return self._subtrees[members]


def star(
    elements: int,
    itemsize: int,
    spans: Sequence[Spans],
    leaves: int,
    me: int,
    receivers: Sequence[int],
    salt: int,
) -> list[Route]:
    """Machine `me`'s routes if only `receivers` get the result. The first owns every chunk."""
    owner, subtrees = receivers[0], cover_all(spans[me], leaves)
    role: _Role = owner, (), (), subtrees
    if me == owner:
        others = ((at, cover_all(held, leaves)) for at, held in enumerate(spans) if at != me)
        role = None, tuple(receivers[1:]), tuple(x for x in others if x[1]), ((0, leaves),)
    length = max(CHUNK_BYTES // itemsize // GRAIN, 1) * GRAIN
    return [
        Route(start, min(start + length, elements), salt % _SPREAD + index, *role)
        for index, start in enumerate(range(0, elements, length))
    ]


@lru_cache(maxsize=256)
def _level_slices(subtrees: tuple[int, ...]) -> list[float]:
    """The slices at which the busiest link in a team carries least, given its members' subtrees.

    With a slice s, a member of k subtrees sends k(1 - s) + s(members - 1) vectors, and receives
    1 - s + s(all subtrees - k). In a team so small that a slice spares sending, all are equal.
    """
    others, total = len(subtrees) - 1, sum(subtrees)
    if min(subtrees) == max(subtrees) or max(subtrees) >= others:
        return [1.0] * len(subtrees)

    def slices(load: float) -> list[float]:
        most = (min((load - k) / (others - k), (load - 1) / (total - k - 1)) for k in subtrees)
        return [max(each, 0.0) for each in most]

    hundredths = bisect_left(range(100 * total), 1.0, key=lambda x: fsum(slices(x / 100)))
    return slices(hundredths / 100)


def _slice_starts(weights: Sequence[float], cells: int) -> list[int]:
    """The first cell of each member's slice. Each has a cell at least, so that it can be timed."""
    *ends, total = accumulate(weights, initial=0.0)
    free = cells - len(weights)
    return [place + round(free * end / total) for place, end in enumerate(ends)]
