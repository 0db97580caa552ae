"""The reductions of a sharded step.

A program's call of `norm` or `update` is an ordinary reduction, which says what has a gradient. The
other reductions are between holders, and belong to no digest. Each agent makes the results `NORM`
and `WEIGHTS` of them, which do not depend on the placement.
"""

from functools import lru_cache

import numpy as np

from samestep.core.entries import Sharding, digest_of
from samestep.core.reduce.arithmetic import DTYPES
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.spec import NEW_WEIGHTS, Name, Op, Spec
from samestep.core.reduce.tree import Span

GROUP = "(sharded)"
NORM_CALL: Name = GROUP, "call of norm"
UPDATE_CALL: Name = GROUP, "call of update"
CUT: Name = GROUP, ""  # At step 0 the ranks compare their cuts, and later the view has the job's.
NORM = Spec(GROUP, "norm", "broadcast", "float64", (), False, (), 0, 1)
WEIGHTS = Spec(GROUP, "weights", "broadcast", "uint8", (0,), False, (), 0, 1)
EVERY_PIECE = -1


class Specs:
    """Programs that are cut differently have none in common."""

    def __init__(self, sharding: Sharding) -> None:
        self.sharding, self.digest = sharding, digest_of(sharding)
        self.group = f"(sharded {self.digest:x})"
        self._dtypes = [list(DTYPES)[code] for code in sharding.dtypes]

    def sum(self, piece: int, slots: int) -> Spec:
        """Workers contribute to it. Their agents then send `subtree` and `total`."""
        return self._of_piece(piece, f"piece {piece}", "sum", slots)

    def subtree(self, piece: int, span: Span, size: int) -> Spec:
        """It goes from the machine that has those slots to the piece's owner."""
        return Spec(
            self.group, "", "broadcast", "uint8", (size,), False, (span,), 0, 1, piece=piece
        )

    def total(self, piece: int) -> Spec:
        """It goes from the piece's owner to its holders."""
        return self._of_piece(piece, "total", "broadcast", 1)

    def difference(self, piece: int, size: int) -> Spec:
        """It goes from the piece's owner to every machine, and only the owner knows its size."""
        return Spec(
            self.group, NEW_WEIGHTS, "broadcast", "uint8", (size,), False, (), 0, 1, piece=piece
        )

    def squares(self, seats: int) -> Spec:
        """Each seat gives the sums of squares of the pieces that it owns, and zeros."""
        shape = (len(self._dtypes),)
        return Spec(self.group, "", "sum", "float64", shape, False, (), 0, seats, piece=EVERY_PIECE)

    def with_gradients(self, call: Bytes) -> list[int]:
        """The pieces that have one. A call's result begins with a byte for each piece."""
        return list(np.flatnonzero(call[: len(self._dtypes)]).tolist())

    def _of_piece(self, piece: int, key: str, op: Op, leaves: int) -> Spec:
        dtype, shape = self._dtypes[piece], (self.sharding.lengths[piece],)
        return Spec(self.group, key, op, dtype, shape, False, (), 0, leaves, piece=piece)


@lru_cache(maxsize=4)
def zeros(size: int) -> Bytes:
    """What slots with no gradient count as."""
    return np.frombuffer(bytes(size), np.uint8)
