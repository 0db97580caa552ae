"""How one chunk of a reduction is computed from raw bytes: by the sum tree, or by copying.

A recipe says so as data, so that `compute` and the agent's data threads both follow the same one.
Its inputs lie in this machine's contributions, each a whole vector, and in the payloads that other
machines, its children, send it for this chunk alone. A payload holds its sender's subtrees end to
end.
"""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samestep.core.reduce import arithmetic, tree
from samestep.core.reduce.schedule import Route
from samestep.core.reduce.spec import Spec
from samestep.core.reduce.tree import Span, Spans

Bytes = NDArray[np.uint8]
"""Raw memory as a flat array. Contributions, results and states all travel in this form."""

_BYTE = np.dtype(np.uint8)


class FoldInput(NamedTuple):
    holder: int  # The index of a contribution or, if negative, `~place` of a child.
    offset: int  # In bytes.
    dtype: np.dtype[Any]


class Fold(NamedTuple):
    """Makes `length` elements at byte `offset` of the output. A copy has a single input."""

    offset: int
    length: int
    inputs: list[FoldInput]
    merges: bytes  # See `tree.merges`.


class Recipe(NamedTuple):
    """The output is the chunk's result on its owner, and elsewhere the payload for the parent."""

    output_bytes: int
    folds: list[Fold]


class Adding:
    """Computes a sum, mean, min or max. A subtree holds one partial result for each element."""

    def __init__(self, spec: Spec) -> None:
        self._spec = spec
        self._dtype = arithmetic.DTYPES[spec.dtype]
        self._partial = arithmetic.partial_dtype(self._dtype)
        self._result = spec.result_dtype
        self.elements = math.prod(spec.shape)
        self.itemsize = self._result.itemsize

    def payload_bytes(self, route: Route, subtrees: Spans) -> int:
        return len(subtrees) * (route.stop - route.start) * self._partial.itemsize

    def recipe(self, route: Route, own: Spans) -> Recipe:
        """`own` has the leaves of each contribution."""
        length = route.stop - route.start
        row_bytes = length * self._partial.itemsize
        inputs = {}
        for index, span in enumerate(own):
            dtype = self._dtype if span[1] - span[0] == 1 else self._partial
            inputs[span] = FoldInput(index, route.start * dtype.itemsize, dtype)
        for child, subtrees in route.sources:
            for row, span in enumerate(subtrees):
                inputs[span] = FoldInput(~child, row * row_bytes, self._partial)
        spans, folds = sorted(inputs), []
        for row, (start, stop) in enumerate(route.subtrees):
            inside = tuple(span for span in spans if start <= span[0] < stop)
            merges = tree.merges(inside, self._spec.leaves)
            folds.append(Fold(row * row_bytes, length, [inputs[span] for span in inside], merges))
        final = route.parent is None
        return Recipe(length * self.itemsize if final else len(folds) * row_bytes, folds)

    def compute(self, out: Bytes, route: Route, recipe: Recipe, held: Mapping[int, Bytes]) -> int:
        """Fills `out` and returns its checksum. `held` has the memory of each holder."""
        op, leaves = self._spec.op, self._spec.leaves
        for offset, length, inputs, merges in recipe.folds:
            arrays = [np.frombuffer(held[who], dtype, length, at) for who, at, dtype in inputs]
            if route.parent is None:
                result, start = out.view(self._result), route.start * self.itemsize
                return arithmetic.fold(result, arrays, merges, op, leaves=leaves, offset=start)
            arithmetic.fold(np.frombuffer(out, self._partial, length, offset), arrays, merges, op)
        return arithmetic.checksum(out)


class Copying:
    """Computes a gather or a broadcast, whose result is the leaves end to end.

    A subtree holds those of its leaves' bytes that lie inside the chunk.
    """

    itemsize = 1

    def __init__(self, spec: Spec) -> None:
        self.elements = spec.result_bytes
        self._leaf_bytes = self.elements // spec.leaves

    def payload_bytes(self, route: Route, subtrees: Spans) -> int:
        return sum(len(self._overlap(span, route)) for span in subtrees)

    def recipe(self, route: Route, own: Spans) -> Recipe:
        """`own` has the leaves of each contribution."""
        pieces = {}
        for index, span in enumerate(own):
            if overlap := self._overlap(span, route):
                offset = overlap.start - span[0] * self._leaf_bytes
                pieces[span] = FoldInput(index, offset, _BYTE), len(overlap)
        for child, subtrees in route.sources:
            offset = 0
            for span in subtrees:
                if overlap := self._overlap(span, route):
                    pieces[span] = FoldInput(~child, offset, _BYTE), len(overlap)
                    offset += len(overlap)
        folds, offset = [], 0
        for span in sorted(pieces):
            source, length = pieces[span]
            folds.append(Fold(offset, length, [source], b"\0"))
            offset += length
        return Recipe(offset, folds)

    def compute(self, out: Bytes, route: Route, recipe: Recipe, held: Mapping[int, Bytes]) -> int:
        """Fills `out` and returns its checksum. `held` has the memory of each holder."""
        for offset, length, ((holder, at, _),), _ in recipe.folds:
            out[offset : offset + length] = held[holder][at : at + length]
        return arithmetic.checksum(out, route.start if route.parent is None else 0)

    def _overlap(self, span: Span, route: Route) -> range:
        start, stop = (leaf * self._leaf_bytes for leaf in span)
        return range(max(start, route.start), min(stop, route.stop))


def combiner(spec: Spec) -> Adding | Copying:
    return Copying(spec) if spec.copies else Adding(spec)
