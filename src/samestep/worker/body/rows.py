"""Laying one worker's small contributions to a gather end to end.

Each whole subtree of its slots travels as one message, so thousands of slots cost the agent little.
"""

from collections.abc import Callable
from typing import Any

from numpy.typing import NDArray

from samestep.core.reduce import arithmetic, tree
from samestep.core.reduce.spec import Spec
from samestep.core.reduce.tree import Span, Spans
from samestep.transport.memory import Bytes, Pool


class _Block:
    def __init__(self, span: Span) -> None:
        self.span = span
        self.data: Bytes | None = None
        self.filled: list[int] = []


class Rows:
    """Collects rows, with the same methods as `Subtrees` has for sums.

    `send(span, data)` is called for each subtree of slots once all its rows have come.
    """

    def __init__(
        self, spec: Spec, own: Spans, pool: Pool, send: Callable[[Span, Bytes], None]
    ) -> None:
        self._leaves, self._row_bytes = spec.leaves, spec.leaf_bytes
        self._pool, self._send = pool, send
        self._blocks: dict[int, _Block] = {}  # By each leaf that has yet to come.
        self.expect(own)

    def expect(self, more: Spans) -> None:
        """The worker has been given these leaves too."""
        for span in tree.cover_all(more, self._leaves):
            self._blocks |= dict.fromkeys(range(*span), _Block(span))

    def add(self, leaf: int, array: NDArray[Any], frozen: Bytes | None) -> None:
        """Copies the array into its row. `frozen` is ignored, since rows must lie end to end."""
        block = self._blocks.pop(leaf, None) or _Block((leaf, leaf + 1))
        count = block.span[1] - block.span[0]
        if block.data is None:
            block.data = self._pool.allocate(count * self._row_bytes)
        arithmetic.copy(self._row(block, leaf), array.ravel())
        block.filled.append(leaf)
        if len(block.filled) == count:
            self._send(block.span, block.data)

    def give_up(self) -> None:
        """Sends each row of an unfinished subtree by itself, without waiting for the rest."""
        blocks, self._blocks = dict.fromkeys(self._blocks.values()), {}
        for block in blocks:
            for leaf in block.filled:
                self._send((leaf, leaf + 1), self._row(block, leaf))

    def _row(self, block: _Block, leaf: int) -> Bytes:
        assert block.data is not None
        start = (leaf - block.span[0]) * self._row_bytes
        return block.data[start : start + self._row_bytes]
