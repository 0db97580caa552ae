"""How one chunk of a reduction is computed from raw bytes: by the sum tree, or by copying.

`own` holds this machine's contributions, each a whole vector. `received` holds other machines'
payloads for this chunk alone. Both are keyed by the leaves that they stand for.
"""

import math
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from samestep.core import arithmetic, tree
from samestep.core.schedule import Route
from samestep.core.spec import Spec
from samestep.core.tree import Span, Spans

Bytes = NDArray[np.uint8]
Parts = Mapping[Span, Bytes]
Payloads = Mapping[Spans, Bytes]


class Adding:
    """A payload holds one partial result for each of its subtrees."""

    def __init__(self, spec: Spec) -> None:
        self._spec = spec
        self._dtype = arithmetic.DTYPES[spec.dtype]
        self._partial = arithmetic.partial_dtype(self._dtype)
        self._result = spec.result_dtype
        self.elements = math.prod(spec.shape)
        self.itemsize = self._result.itemsize

    def result(self, out: Bytes, route: Route, own: Parts, received: Payloads) -> int:
        """Fills `out` with the owner's chunk of the result, and returns its checksum."""
        inputs, leaves = self._inputs(route, own, received), self._spec.leaves
        return arithmetic.fold(
            out.view(self._result),
            list(inputs.values()),
            tree.merges(tuple(inputs), leaves),
            self._spec.op,
            leaves=leaves,
            offset=route.start * self.itemsize,
        )

    def payload(self, route: Route, own: Parts, received: Payloads) -> tuple[Bytes, int]:
        """What to send to the parent, and its checksum."""
        inputs = self._inputs(route, own, received)
        if len(inputs) == 1 and (only := inputs[route.subtrees[0]]).dtype == self._partial:
            return only.view(np.uint8), arithmetic.checksum(only)  # There is nothing to add.
        row_bytes = (route.stop - route.start) * self._partial.itemsize
        out = np.empty(len(route.subtrees) * row_bytes, np.uint8)
        for (start, stop), row in self._rows(route.subtrees, out).items():
            inside = tuple(span for span in inputs if start <= span[0] < stop)
            program = tree.merges(inside, self._spec.leaves)
            total = arithmetic.fold(row, [inputs[span] for span in inside], program, self._spec.op)
        return out, total if len(route.subtrees) == 1 else arithmetic.checksum(out)

    def _inputs(
        self, route: Route, own: Parts, received: Payloads
    ) -> dict[Span, NDArray[np.generic]]:
        """This chunk of each subtree that is at hand, from left to right."""
        inputs = {
            span: data.view(self._dtype if span[1] - span[0] == 1 else self._partial)[
                route.start : route.stop
            ]
            for span, data in own.items()
        }
        for subtrees, payload in received.items():
            inputs.update(self._rows(subtrees, payload))
        return {span: inputs[span] for span in sorted(inputs)}

    def _rows(self, subtrees: Spans, payload: Bytes) -> dict[Span, NDArray[np.generic]]:
        values = payload.view(self._partial)
        width = len(values) // len(subtrees)
        return {each: values[i * width : (i + 1) * width] for i, each in enumerate(subtrees)}


class Copying:
    """The result is the leaves end to end. A payload holds its subtrees' bytes within the chunk."""

    itemsize = 1

    def __init__(self, spec: Spec) -> None:
        self.elements = spec.result_bytes
        self._leaf_bytes = self.elements // spec.leaves

    def result(self, out: Bytes, route: Route, own: Parts, received: Payloads) -> int:
        """Fills `out` with the owner's chunk of the result, and returns its checksum."""
        np.concatenate(self._pieces(route, own, received), out=out)
        return arithmetic.checksum(out, route.start)

    def payload(self, route: Route, own: Parts, received: Payloads) -> tuple[Bytes, int]:
        """What to send to the parent, and its checksum."""
        pieces = self._pieces(route, own, received)
        out = pieces[0] if len(pieces) == 1 else np.concatenate(pieces)
        return out, arithmetic.checksum(out)

    def _pieces(self, route: Route, own: Parts, received: Payloads) -> list[Bytes]:
        pieces = {}
        for subtrees, payload in received.items():
            for span in subtrees:
                length = len(self._overlap(span, route))
                pieces[span], payload = payload[:length], payload[length:]
        for span, data in own.items():
            overlap, first = self._overlap(span, route), span[0] * self._leaf_bytes
            pieces[span] = data[overlap.start - first :][: len(overlap)]
        return [pieces[span] for span in sorted(pieces)]

    def _overlap(self, span: Span, route: Route) -> range:
        start, stop = (leaf * self._leaf_bytes for leaf in span)
        return range(max(start, route.start), min(stop, route.stop))


def combiner(spec: Spec) -> Adding | Copying:
    return Copying(spec) if spec.copies else Adding(spec)
