"""Cuts tensors into pieces, each of which is summed, updated, moved and saved as a whole.

The cut follows from the tensors alone, and never from the machines. Digests and checkpoints depend
on it, so it must never change.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

SHORTEST, LONGEST = 1 << 14, 1 << 21  # Elements, in a full piece.
_ENOUGH_PIECES = 64


class Tensor(NamedTuple):
    name: str
    dtype: str
    shape: tuple[int, ...]
    whole: bool  # It is never cut.

    @property
    def size(self) -> int:
        return math.prod(self.shape)


class Segment(NamedTuple):
    """Elements `[start, stop)` of the tensor with that index. They lie at `offset` in a piece."""

    tensor: int
    start: int
    stop: int
    offset: int

    @property
    def in_piece(self) -> slice:
        return slice(self.offset, self.offset + self.stop - self.start)


def cut(tensors: Sequence[Tensor]) -> list[list[Segment]]:
    """Each piece's segments. They have one dtype, and short ones share a piece with neighbours."""
    total = sum(tensor.size for tensor in tensors)
    full = min(max(1 << (total // (2 * _ENOUGH_PIECES)).bit_length(), SHORTEST), LONGEST)
    pieces: list[list[Segment]] = []
    unfilled: dict[str, list[Segment]] = {}
    for index, tensor in enumerate(tensors):
        stride = max(tensor.size, 1) if tensor.whole else full
        for start in range(0, tensor.size, stride):
            stop, piece = min(start + stride, tensor.size), unfilled.get(tensor.dtype, [])
            if not piece or length(piece) + stop - start > full:
                pieces.append(piece := [])
            piece.append(Segment(index, start, stop, length(piece)))
            if length(piece) < full:
                unfilled[tensor.dtype] = piece
    return pieces


def length(piece: Sequence[Segment]) -> int:
    return int(piece[-1].in_piece.stop) if piece else 0
