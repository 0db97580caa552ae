"""The one tree that every sum follows, and the one way that work is cut into runs.

Leaves are added in pairs (0+1, 2+3, ...), an odd last one is carried up unchanged, and this
repeats until one value is left. So a subtree is a run of leaves that starts at a multiple of a
power of two and spans that many, or ends early at the last leaf.
"""

from collections.abc import Container, Iterable, Sequence
from functools import lru_cache
from itertools import pairwise
from typing import TypeVar

T = TypeVar("T")

Span = tuple[int, int]
"""The half-open run of leaves `[start, stop)`."""

Spans = tuple[Span, ...]
"""Runs of leaves or of slots that do not overlap, from left to right."""

ENDLESS = 1 << 62
"""In a tree of so many leaves, the size of every subtree is a power of two."""


def cut(total: int, parts: int, index: int) -> range:
    """Run `index` of `parts` consecutive runs. Sizes differ by at most one, larger first."""
    size, larger = divmod(total, parts)
    start = index * size + min(index, larger)
    return range(start, start + size + (index < larger))


@lru_cache(maxsize=4096)
def cover(start: int, stop: int, leaves: int) -> tuple[Span, ...]:
    """The fewest whole subtrees that make up `[start, stop)`, from left to right."""
    spans = []
    while start < stop:
        width = start & -start or 1 << leaves.bit_length()
        while min(start + width, leaves) > stop:
            width //= 2
        end = min(start + width, leaves)
        spans.append((start, end))
        start = end
    return tuple(spans)


def cover_all(spans: Iterable[Span], leaves: int, widest: int = 0) -> Spans:
    """The fewest whole subtrees that make up these runs, which may come in any order.

    `widest`, a power of two, limits their leaves.
    """
    subtrees = tuple(each for run in joined(spans) for each in cover(*run, leaves))
    if not widest:
        return subtrees
    return tuple((at, min(at + widest, x[1])) for x in subtrees for at in range(*x, widest))


def joined(spans: Iterable[Span]) -> Spans:
    """The same leaves as the fewest runs."""
    runs: list[Span] = []
    for start, stop in sorted(spans):
        if start < stop:
            runs.append((runs.pop()[0] if runs and runs[-1][1] == start else start, stop))
    return tuple(runs)


def without(spans: Spans, taken: Iterable[Span]) -> Spans:
    """What is left of `spans`, which are in order."""
    left, holes = [], joined(taken)
    for start, stop in spans:
        for first, end in holes:
            if first < stop and start < end:
                left.append((start, first))
                start = end
        left.append((start, stop))
    return tuple((start, stop) for start, stop in left if start < stop)


def size(spans: Iterable[Span]) -> int:
    return sum(stop - start for start, stop in spans)


def sibling(span: Span, leaves: int) -> Span:
    """The subtree to which the tree adds this one. For the whole tree, it is an empty span."""
    start, stop = span
    # A subtree that ends at the last leaf may be short, and is always the right one of its pair.
    width = start & -start if stop == leaves else stop - start
    return (start - width, start) if start & width else (stop, min(stop + width, leaves))


def merge_siblings(
    span: Span, waiting: dict[Span, T], leaves: int, final: Container[Span] = ()
) -> tuple[Span, list[tuple[Span, T]]]:
    """Joins a subtree to its sibling, and that pair to its sibling, for as long as one is waiting.

    Returns the subtree that results, and the items that it took out of `waiting`, in the order in
    which the caller must add them. A subtree that is in `final` is joined no further.
    """
    taken = []
    while span not in final and (other := sibling(span, leaves)) in waiting:
        taken.append((other, waiting.pop(other)))
        span = (other[0], span[1]) if other < span else (span[0], other[1])
    return span, taken


@lru_cache(maxsize=4096)
def merges(spans: Sequence[Span], leaves: int) -> bytes:
    """The stack program that joins neighbouring subtrees (a tuple) into the one they make up.

    Push input `i`, then `merges[i]` times replace the top two values by (lower op upper).
    """
    waiting: dict[Span, None] = {}
    counts = bytearray()
    for span in spans:
        merged, taken = merge_siblings(span, waiting, leaves)
        waiting[merged] = None
        counts.append(len(taken))
    if len(waiting) != 1 or any(left[1] != right[0] for left, right in pairwise(spans)):
        raise ValueError(f"{spans} do not make up one subtree of {leaves} leaves")
    return bytes(counts)
