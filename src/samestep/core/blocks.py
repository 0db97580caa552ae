"""How a state is cut into blocks, and how a block is named.

The cuts follow from sizes alone, so every machine knows them before it has copied a byte. A large
tensor has blocks of its own, which keep their names for as long as it does not change.
"""

from collections.abc import Sequence
from itertools import pairwise
from typing import Annotated

import numpy as np
from msgspec import Meta
from numpy.typing import NDArray
from xxhash import xxh3_128

from samestep.core.entries import Record

BLOCK_BYTES = 8 << 20
SHARES_BELOW = 1 << 20  # Neighbouring tensors that are smaller than this share a block.


class Block(Record, frozen=True):
    """Names some bytes, wherever they are. Checkpoints store it."""

    size: Annotated[int, Meta(ge=0, lt=1 << 40)]
    digest: bytes


def block_of(*parts: NDArray[np.uint8]) -> Block:
    hasher = xxh3_128()
    for part in parts:
        hasher.update(part.data)
    return Block(sum(map(len, parts)), hasher.digest())


def cuts(header: int, tensors: Sequence[int]) -> list[range]:
    """The bytes of each block, in a file whose header and tensors have these sizes."""
    starts, at, may_join = list(range(0, header, BLOCK_BYTES)), header, False
    for size in filter(None, tensors):
        is_small = size < SHARES_BELOW
        if not (is_small and may_join and at + size - starts[-1] <= BLOCK_BYTES):
            starts += range(at, at + size, BLOCK_BYTES)
        at, may_join = at + size, is_small
    return [range(*ends) for ends in pairwise([*starts, at])]
