"""Adding up one worker's contributions to one reduction, as far as the sum tree allows.

Two subtrees are added as soon as both are there. So slots that come in order need memory for the
logarithm of their number. The program's own arrays are only ever read.
"""

from collections.abc import Callable
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from samestep.core.reduce import arithmetic, tree
from samestep.core.reduce._scale import scale
from samestep.core.reduce.nodes import Node, added
from samestep.core.reduce.spec import Spec
from samestep.core.reduce.tree import Span, Spans
from samestep.transport.memory import Bytes

_NOTHING: Bytes = np.empty(0, np.uint8)


class Source(Protocol):
    def allocate(self, size: int) -> Bytes: ...


class PartialSum:
    """A float32 leaf that is written in pieces, straight into the subtree that it completes."""

    def __init__(self, node: Node, addends: list[NDArray[Any]], add: Callable[[Node], None]):
        self._node, self._addends, self._add = node, addends, add

    def write(self, start: int, values: NDArray[np.float32], factor: float) -> None:
        """The leaf's elements from `start` on are `values * factor`. Write each element once."""
        part = slice(start, start + len(values))
        scale(self._node.values[part], values, factor, tuple(x[part] for x in self._addends))

    def finish(self) -> None:
        self._add(self._node)


class Subtrees:
    """`send(span, data)` gets each subtree that this worker cannot add to any further."""

    def __init__(
        self,
        spec: Spec,
        own: Spans,
        pool: Source,
        send: Callable[[Span, Bytes], None],
        *,
        rounds: bool = False,
    ) -> None:
        self._spec, self._pool, self._send, self._rounds = spec, pool, send, rounds
        self._dtype = arithmetic.DTYPES[spec.dtype]
        self._final = set(tree.cover_all(own, spec.leaves))
        self._waiting: dict[Span, Node] = {}

    def expect(self, more: Spans) -> None:
        """The worker has been given these leaves too."""
        self._final.update(tree.cover_all(more, self._spec.leaves))

    def add(self, leaf: int, array: NDArray[Any], frozen: Bytes | None) -> None:
        """`frozen` is the array's bytes, if they are in shared memory and can no longer change."""
        values = array if frozen is None else frozen.view(array.dtype)
        self._add(Node((leaf, leaf + 1), values, frozen, False))

    def take(self, leaf: int, data: Bytes) -> None:
        """Like `add`, for memory that the program never saw, and so may be overwritten."""
        self._add(Node((leaf, leaf + 1), data.view(self._dtype), data, True))

    def skip(self, leaf: int) -> None:
        """The leaf is all zeros. A subtree of only such leaves is sent with no data."""
        self._add(Node((leaf, leaf + 1), _NOTHING, _NOTHING, False))

    def draft(self, leaf: int) -> PartialSum:
        """Takes the place of `add` in a sum of float32, and needs no memory for the leaf itself."""
        span, siblings = self._take_siblings((leaf, leaf + 1))
        memory = next((each.memory for _, each in reversed(siblings) if each.scratch), None)
        if memory is None:
            memory = self._pool.allocate(self._spec.leaf_bytes)
        node = Node(span, memory.view(np.float32), memory, True)
        return PartialSum(node, [each.values for _, each in siblings], self._add)

    def give_up(self) -> None:
        """Sends what still waits for a slot that will not come, so that the step cannot commit."""
        while self._waiting:
            _, node = self._waiting.popitem()
            assert node.memory is not None
            self._send(node.span, node.memory)

    def _add(self, node: Node) -> None:
        _, siblings = self._take_siblings(node.span)
        for _, other in siblings:
            node = added(node, other, self._spec, self._pool.allocate, rounds=self._rounds)
        node = self._kept(node)
        assert node.memory is not None
        if self._spec.copies or node.span in self._final:
            self._send(node.span, node.memory)
        else:
            self._waiting[node.span] = node

    def _take_siblings(self, span: Span) -> tuple[Span, list[tuple[Span, Node]]]:
        return tree.merge_siblings(span, self._waiting, self._spec.leaves, self._final)

    def _kept(self, node: Node) -> Node:
        if node.memory is not None:
            return node
        memory = self._pool.allocate(node.values.nbytes)
        values = memory.view(node.values.dtype)
        if node.values.flags.c_contiguous:
            arithmetic.copy(values, node.values)
        else:
            np.copyto(values.reshape(node.values.shape), node.values)
        return Node(node.span, values, memory, True)
