"""Who sends which part of a vector to whom. No result depends on it.

The vector is cut into slices, each with an owner, and slices into chunks. A chunk's partial sums
flow to its owner, and its result flows back the same way. With M machines and a vector of V bytes,
a machine whose slots make up one subtree sends and receives about 2V whatever M is. Past
`DIRECT_MACHINES`, neighbours first add up in teams, so that a machine talks to about 2 sqrt(M)
others.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate

from samestep.core.reduce.tree import Spans, cover_all

DIRECT_MACHINES = 64
MIN_SLICE_BYTES = 64 << 10  # This gives a small vector only a few owners.
BALANCED_SLICE_BYTES = 256 << 10  # Below this, a slice's time is latency and not bandwidth.
CHUNK_BYTES = 256 << 10
LOCAL_CHUNK_BYTES = 128 << 10  # With one machine, chunks only spread the work over threads,
_MOST_LOCAL_CHUNKS = 512  # and this many are enough.
_SPREAD = 64  # How many first stripes there are to choose from.
_GRAIN = 64  # Elements. Chunks start on multiples of it, as checksums need.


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


def routes(
    spans: Sequence[Spans],
    leaves: int,
    me: int,
    elements: int,
    itemsize: int,
    salt: int,
    shares: bytes,
) -> list[Route]:
    """Machine `me`'s route for each chunk. `spans` has each machine's leaves, possibly none.

    Neighbouring chunks in the list have different owners. `salt` spreads small vectors' owners.
    Slices are in proportion to their owners' `shares`, or equal if there are none.
    """
    machines, size = len(spans), elements * itemsize
    slices = min(max(size // MIN_SLICE_BYTES, 1), machines)
    local_bytes = max(LOCAL_CHUNK_BYTES, size // _MOST_LOCAL_CHUNKS)
    chunk_bytes = local_bytes if machines == 1 else CHUNK_BYTES
    waves = max(1, -(-size // (slices * chunk_bytes)))
    owners = [(salt + i * machines // slices) % machines for i in range(slices)]
    roles = [_role(spans, leaves, me, owner) for owner in owners]
    ends = [0, *accumulate([shares[owner] if shares else 1 for owner in owners] * waves)]
    grains = -(-elements // _GRAIN)
    bounds = [min(grains * end // ends[-1] * _GRAIN, elements) for end in ends]
    return [
        Route(bounds[i], bounds[i + 1], salt % _SPREAD + i // slices, *roles[i % slices])
        for i in range(waves * slices)
    ]


def can_balance(machines: int, size: int) -> bool:
    """Whether a smaller slice would spare its owner any time. Two machines move the same anyway."""
    return 2 < machines <= DIRECT_MACHINES and size >= machines * BALANCED_SLICE_BYTES


def team_size(machines: int) -> int:
    """A power of two, so that a team's leaves make up one subtree if its machines' do."""
    if machines <= DIRECT_MACHINES:
        return machines
    return 1 << ((machines - 1).bit_length() + 1) // 2


def _role(
    spans: Sequence[Spans], leaves: int, me: int, owner: int
) -> tuple[int | None, tuple[int, ...], tuple[tuple[int, Spans], ...], Spans]:
    size = team_size(len(spans))

    def team_of(machine: int) -> range:
        first = machine - machine % size
        return range(first, min(first + size, len(spans)))

    def head_of(team: range) -> int:
        return owner if owner in team else team[owner % len(team)]

    def span_of(team: Sequence[int]) -> Spans:
        return cover_all((span for machine in team for span in spans[machine]), leaves)

    mine = team_of(me)
    if me != head_of(mine):
        return head_of(mine), (), (), span_of([me])
    children = {machine: span_of([machine]) for machine in mine if machine != me}
    if me == owner:
        others = (team_of(first) for first in range(0, len(spans), size) if first != mine.start)
        children |= {head_of(team): span_of(team) for team in others}
    sources = tuple((child, subtrees) for child, subtrees in children.items() if subtrees)
    # Each machine serves the one after it first, so that no receiver is everyone's first.
    order = tuple(sorted(children, key=lambda machine: (machine - me) % len(spans)))
    if me == owner:
        return None, order, sources, ((0, leaves),)
    return owner, order, sources, span_of(mine)
