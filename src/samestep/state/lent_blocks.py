"""The blocks of a state's file, read from the arrays where they lie. See journal/lent-weights.md.

They are named once, while the state is sure to be a step's. Any thread may copy one later, and
learns by its name whether the arrays still had those bytes. So no copy is torn, whoever writes.
"""

from bisect import bisect_right
from collections.abc import Iterator, Mapping
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core import listing
from samestep.core.blocks import Block, block_of, cuts
from samestep.core.reduce.combine import Bytes
from samestep.device.arrays import on_device
from samestep.state.bulk import copy_all, on_threads
from samestep.state.safetensors_file import entries_of, head_of, run_of

Arrays = Mapping[str, NDArray[Any]]


class LentBlocks:
    """End to end, they are what `safetensors_file.write` gives for the same arguments."""

    def __init__(self, arrays: Arrays, metadata: Mapping[str, str], share: tuple[int, int]) -> None:
        entries, arrays = entries_of(arrays, metadata), _with_smallest_copied(arrays)
        head = np.frombuffer(head_of(entries), np.uint8)
        tensors = [arrays[name] for name in list(entries)[1:]]
        spans, own = listing.share_of([each.nbytes for each in tensors], share)
        self._spans = cuts(len(head), ())
        self.heads = len(self._spans)  # So many blocks are the header's.
        self._spans += (range(spans[n].start + len(head), spans[n].stop + len(head)) for n in own)
        self._arrays = [head, *(each for each in tensors if each.size)]
        self._starts = list(accumulate((each.nbytes for each in self._arrays), initial=0))
        names: dict[range, Block] = {}

        def name(span: range) -> None:
            names[span] = block_of(*self._parts(span))

        on_threads(name, self._spans, sum(map(len, self._spans)))
        self.blocks = tuple(names[span] for span in self._spans)

    def copy(self, index: int, into: Bytes) -> bool:
        """Returns whether `into` now has the block."""
        np.concatenate(list(self._parts(self._spans[index])), out=into)
        return block_of(into) == self.blocks[index]

    def _parts(self, span: range) -> Iterator[Bytes]:
        first = bisect_right(self._starts, span.start) - 1
        for at in range(first, bisect_right(self._starts, span.stop - 1)):
            array, start = self._arrays[at], self._starts[at]
            low, high = max(span.start - start, 0), min(span.stop - start, array.nbytes)
            if array.flags.c_contiguous:
                yield array.reshape(-1).view(np.uint8)[low:high]
            else:
                part = np.empty(high - low, np.uint8)
                copy_all(run_of(array, low // array.itemsize, part.view(array.dtype)))
                yield part


def _with_smallest_copied(arrays: Arrays) -> Arrays:
    """What a step function changes for a moment, such as a layer's statistics, is mostly small."""
    names = sorted(arrays, key=lambda name: arrays[name].nbytes)
    count = bisect_right(list(accumulate(arrays[x].nbytes for x in names)), listing.WHOLE_BYTES)
    copied = [x for at, x in enumerate(names) if at < count or on_device(arrays[x])]
    copies = {name: np.empty(arrays[name].shape, arrays[name].dtype) for name in copied}
    copy_all([(copy, arrays[name]) for name, copy in copies.items()])
    return {**arrays, **copies}
