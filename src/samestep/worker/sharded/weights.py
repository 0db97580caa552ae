"""The program's weights, as the pieces see them. Each is looked up by name whenever it is used.

They may lie on a device. The pieces are still kept and updated on the host.
"""

from bisect import bisect_right
from collections.abc import Collection, Iterator, Mapping
from itertools import accumulate, chain, pairwise
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from samestep.core.entries import Sharding, digest_of
from samestep.core.errors import UsageError
from samestep.core.reduce import arithmetic
from samestep.core.shards.cut import Segment, Tensor, cut, length
from samestep.core.shards.specs import Specs
from samestep.device.arrays import copy, on_device
from samestep.device.scan import scan_all
from samestep.state.bulk import on_threads
from samestep.state.tree import Flattener
from samestep.transport.memory import Bytes

_FLOATS = ("float64", "float32", "float16", "bfloat16")


class Weights:
    def __init__(
        self,
        arrays: Mapping[str, NDArray[Any]],
        whole: Collection[str],
        copies: int,
        *,
        frozen: Collection[str] = (),
        rounds: bool = False,
    ) -> None:
        if not isinstance(arrays, Mapping) or not all(isinstance(name, str) for name in arrays):
            raise UsageError("Sharded takes the weights as a dict of NumPy arrays, by their names")
        for title, names in ("whole", whole), ("frozen", frozen):
            if isinstance(names, str) or not all(name in arrays for name in names):
                raise UsageError(
                    f"`{title}` must be a list of the weights' names, not {names!r:.200}"
                )
        self._arrays = arrays
        self.tensors = [_describe(name, array, name in whole) for name, array in arrays.items()]
        self.indexes = {name: index for index, name in enumerate(arrays)}
        self.frozen = {self.indexes[name] for name in frozen}  # They begin with no state.
        self.pieces = cut(self.tensors)
        if not self.pieces:
            raise UsageError("Sharded was given no weights")
        self.dtypes = [arithmetic.DTYPES[self.tensors[x[0].tensor].dtype] for x in self.pieces]
        self.lengths = tuple(map(length, self.pieces))
        codes = bytes(arithmetic.DTYPE_CODES[dtype] for dtype in self.dtypes)
        if rounds and all(dtype.itemsize > 2 for dtype in self.dtypes):
            raise UsageError("round_sums is for weights of bfloat16 or float16, and there are none")
        identity = digest_of((self.tensors, rounds) if rounds else self.tensors)
        self.specs = Specs(Sharding(identity, self.lengths, codes, copies, rounds))
        self._segments: list[list[tuple[int, Segment]]] = [[] for _ in self.tensors]
        self._digested: dict[Segment, int] = {}
        for segment, piece in sorted((x, at) for at, each in enumerate(self.pieces) for x in each):
            self._segments[segment.tensor].append((piece, segment))

    def pieces_of(self, tensor: int) -> list[int]:
        return [piece for piece, _ in self._segments[tensor]]

    def window(self, tensor: int, start: int, stop: int) -> Iterator[tuple[int, Segment]]:
        """The pieces in which these elements of a tensor lie, and where."""
        segments = self._segments[tensor]
        for piece, each in segments[bisect_right(segments, start, key=lambda x: x[1].stop) :]:
            first, end = max(start, each.start), min(stop, each.stop)
            if first >= end:
                return
            yield piece, Segment(tensor, first, end, each.offset + first - each.start)

    def read(self, piece: int, out: NDArray[Any]) -> None:
        for each in self.pieces[piece]:
            copy(out[each.in_piece], self._flat(each.tensor)[each.start : each.stop])

    def write(self, piece: int, data: Bytes) -> None:
        values = data.view(self.dtypes[piece])
        for each in self.pieces[piece]:
            target = self._flat(each.tensor)[each.start : each.stop]
            write = copy if on_device(target) else arithmetic.copy
            write(target.view(np.uint8), values[each.in_piece].view(np.uint8))

    def digests(self) -> dict[str, int]:
        """The commit replaces the weights, so a later check would miss that ranks had differed."""
        flat = list(map(self._flat, range(len(self.tensors))))
        values = {x: flat[x.tensor][x.start : x.stop] for x in chain(*self.pieces)}
        if away := {each: x for each, x in values.items() if on_device(x)}:
            found = scan_all([*away.values()], [x.start * y.itemsize for x, y in away.items()])
            self._digested |= {each: x for each, (x, _) in zip(away, found, strict=True)}

        def digest(each: Segment) -> None:
            self._digested[each] = _digest(each, values[each])

        on_threads(digest, [x for x in values if x not in away], sum(x.nbytes for x in flat))
        sums = (sum(self._digested[x] for _, x in own) % 2**64 for own in self._segments)
        return dict(zip(self.indexes, sums, strict=True))

    def is_as_digested(self, piece: int, data: Bytes) -> bool:
        """Whether this copy of a piece has what `digests` has seen in this step, if anything."""
        values = data.view(self.dtypes[piece])
        segments = self.pieces[piece] if self._digested else ()
        return all(_digest(x, values[x.in_piece]) == self._digested[x] for x in segments)

    def forget_digests(self) -> None:
        self._digested = {}

    def require_saved(self, state: dict[Any, Any]) -> None:
        """Raises `UsageError` unless each has memory of its own, which a restore fills."""
        flattener = Flattener()
        flattener.flatten(state, "")
        arrays = (x for x in flattener.arrays.values() if _has_no_gaps(x))
        saved = sorted(map(byte_bounds, arrays))
        reach = [0, *accumulate((end for _, end in saved), max)]
        named = ((index, each.name) for index, each in enumerate(self.tensors) if each.size)
        bounds = sorted((*byte_bounds(self._flat(index)), name) for index, name in named)
        for start, end, name in bounds:
            if reach[bisect_right(saved, start, key=lambda each: each[0])] < end:
                raise UsageError(f"the weights {name!r} of `Sharded` must be in `state` too")
        for (_, end, name), (start, _, other) in pairwise(bounds):
            if start < end:
                raise UsageError(
                    f"the weights {name!r} and {other!r} share memory. Give tied weights to "
                    "`Sharded` once, and contribute the sum of their gradients"
                )

    def _flat(self, index: int) -> NDArray[Any]:
        tensor = self.tensors[index]
        array = self._arrays[tensor.name]
        if _describe(tensor.name, array, tensor.whole) != tensor:
            raise UsageError(f"the weights {tensor.name!r} of `Sharded` changed shape or dtype")
        return array.reshape(-1)


def _digest(segment: Segment, values: NDArray[Any]) -> int:
    """Those of a tensor's segments add up to the tensor's."""
    return arithmetic.checksum(values.view(np.uint8), segment.start * values.itemsize)


def _has_no_gaps(array: NDArray[Any]) -> bool:
    """Whether it fills its memory, with its axes in any order."""
    return array.transpose(np.argsort(array.strides)).flags.f_contiguous


def _describe(name: str, array: NDArray[Any], whole: bool) -> Tensor:
    is_usable = isinstance(array, np.ndarray) and array.flags.c_contiguous and array.flags.writeable
    for dtype in _FLOATS if is_usable else ():
        if array.dtype == arithmetic.DTYPES[dtype]:
            return Tensor(name, dtype, array.shape, whole)
    raise UsageError(
        f"the weights {name!r} of `Sharded` must be a writable NumPy array in C order, of one of "
        f"{', '.join(_FLOATS)}"
    )
