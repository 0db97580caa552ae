"""With `balance`, which slots each machine of a sharded job has. No result depends on it.

The machines take turns, each with one whole subtree. So neighbouring subtrees end at about the same
time, and a piece's owner can add them at once. With a run of slots for each machine, most partial
sums would wait until the end of the step.
"""

from collections.abc import Sequence

from samestep.core.reduce import tree
from samestep.core.reduce.tree import Span, Spans


def in_turns(counts: Sequence[int], width: int) -> list[Spans]:
    """So many slots for each place, in the fewest subtrees of at most `width`, a power of two.

    The small ones come first, so that they leave while the large ones are computed.
    """
    turns: list[tuple[int, int]] = []  # A place, and a subtree's size.
    left_over: list[tuple[int, int]] = []
    for size in (1 << power for power in range(width.bit_length() - 1)):
        turns += [(place, size) for place, count in enumerate(counts) if count & size]
        while sum(each for _, each in turns) % (2 * size):  # The larger ones must be aligned.
            left_over.append(turns.pop())
    ends = (
        (end / count, place)
        for place, count in enumerate(counts)
        for end in range(count, width - 1, -width)
    )
    turns += [(place, width) for _, place in sorted(ends)]
    found, start = [list[Span]() for _ in counts], 0
    for place, size in turns + sorted(left_over, key=lambda turn: -turn[1]):
        found[place].append((start, start + size))
        start += size
    return [tree.joined(spans) for spans in found]
