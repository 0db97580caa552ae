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

    def payload_bytes(self, route: Route) -> int:
        return len(route.subtrees) * (route.stop - route.start) * self._partial.itemsize

    def combine(self, out: Bytes, route: Route, own: Parts, received: Payloads) -> int:
        """Fills `out`, with the result if the route is the owner's, and returns its checksum."""
        leaves, op = self._spec.leaves, self._spec.op
        inputs = {
            span: data.view(self._dtype if span[1] - span[0] == 1 else self._partial)[
                route.start : route.stop
            ]
            for span, data in own.items()
        }
        for subtrees, payload in received.items():
            inputs.update(self._rows(subtrees, payload))
        spans = tuple(sorted(inputs))
        if route.parent is None:
            arrays, program = [inputs[span] for span in spans], tree.merges(spans, leaves)
            offset = route.start * self.itemsize
            result = out.view(self._result)
            return arithmetic.fold(result, arrays, program, op, leaves=leaves, offset=offset)
        for (start, stop), row in self._rows(route.subtrees, out).items():
            inside = tuple(span for span in spans if start <= span[0] < stop)
            arithmetic.fold(row, [inputs[span] for span in inside], tree.merges(inside, leaves), op)
        return arithmetic.checksum(out)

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

    def payload_bytes(self, route: Route) -> int:
        return sum(len(self._overlap(span, route)) for span in route.subtrees)

    def combine(self, out: Bytes, route: Route, own: Parts, received: Payloads) -> int:
        """Fills `out`, with the result if the route is the owner's, and returns its checksum."""
        pieces = {}
        for subtrees, payload in received.items():
            for span in subtrees:
                length = len(self._overlap(span, route))
                pieces[span], payload = payload[:length], payload[length:]
        for span, data in own.items():
            overlap, first = self._overlap(span, route), span[0] * self._leaf_bytes
            pieces[span] = data[overlap.start - first :][: len(overlap)]
        np.concatenate([pieces[span] for span in sorted(pieces)], out=out)
        return arithmetic.checksum(out, route.start if route.parent is None else 0)

    def _overlap(self, span: Span, route: Route) -> range:
        start, stop = (leaf * self._leaf_bytes for leaf in span)
        return range(max(start, route.start), min(stop, route.stop))


def combiner(spec: Spec) -> Adding | Copying:
    return Copying(spec) if spec.copies else Adding(spec)
