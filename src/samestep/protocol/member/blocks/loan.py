"""A step's state that stays in a worker, and is read from there block by block.

The worker checks each block against its name, and ends the loan at the commit. So a read gives the
step's bytes or fails. See journal/lent-weights.md.
"""

from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from samestep.core.blocks import Block
from samestep.core.messages.workers import Lent
from samestep.core.reduce.combine import Bytes
from samestep.protocol.ports import Lender, MemberPort


class Loan:
    """Whoever gets one must close it. After that, or after a failure, it calls nobody back."""

    def __init__(
        self, port: MemberPort, lender: Lender, lent: Lent, moved: Callable[[], None]
    ) -> None:
        self.blocks, self.heads, self._moved = lent.blocks, lent.heads, moved
        self.failed: Callable[[], None] = lambda: None
        self._port, self._lender, self._is_closed = port, lender, False
        self._indexes = {block: index for index, block in enumerate(lent.blocks)}

    def has(self, block: Block) -> bool:
        return block in self._indexes

    def read(self, blocks: Sequence[Block], then: Callable[[Bytes], None]) -> None:
        """`then` gets them end to end."""
        self._read(blocks, then, np.empty(_size(blocks), np.uint8))

    def read_for_workers(self, then: Callable[[Bytes], None]) -> None:
        """`then` gets all, in memory that can be sent to them."""
        allocate = partial(self._port.allocate, _size(self.blocks))
        self._port.compute(allocate, partial(self._read, self.blocks, then))

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed, self.failed = True, lambda: None
            self._lender.close()

    def _read(self, blocks: Sequence[Block], then: Callable[[Bytes], None], into: Bytes) -> None:
        def answered(is_last: bool, is_read: bool) -> None:
            if not is_read:
                failed = self.failed
                self.close()
                failed()
            elif not self._is_closed:
                self._moved()
                if is_last:
                    then(into)

        assert blocks
        at = 0
        for block in () if self._is_closed else blocks:
            part, at = into[at : at + block.size], at + block.size
            self._lender.read(self._indexes[block], part, partial(answered, at == len(into)))


def _size(blocks: Sequence[Block]) -> int:
    return sum(each.size for each in blocks)
