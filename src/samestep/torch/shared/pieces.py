"""Dividing tensors among a machine's workers. Each function takes their sizes, by any key."""

from collections.abc import Iterator
from typing import TypeVar

from samestep.core.reduce.tree import cut
from samestep.torch.shared.rules import CUT

Key = TypeVar("Key")


def whole_share(sizes: dict[Key, int], index: int, count: int) -> list[Key]:
    """The keys of the tensors that worker `index` of `count` gets, if none may be cut.

    From the largest down, each tensor goes to the worker that has the least so far.
    """
    loads, own = [0] * count, []
    for key in sorted(sizes, key=sizes.__getitem__, reverse=True):
        least = loads.index(min(loads))
        loads[least] += sizes[key] + 1
        if least == index:
            own.append(key)
    return own


def cut_share(
    sizes: dict[Key, int], index: int, count: int, longest: int
) -> Iterator[tuple[Key, slice]]:
    """The pieces that worker `index` of `count` gets, each of at most `longest` elements.

    Every piece begins at a multiple of `CUT`, so `longest` must be such a multiple too.
    """
    blocks = {key: -(-size // CUT) for key, size in sizes.items()}
    own, end = cut(sum(blocks.values()), count, index), 0
    for key, size in sizes.items():
        start, end = end, end + blocks[key]
        low, high = max(own.start - start, 0) * CUT, min((own.stop - start) * CUT, size)
        for first in range(low, high, longest):
            yield key, slice(first, min(first + longest, high))
