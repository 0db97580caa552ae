"""Finds blocks of another rank's state among a new worker's arrays, so that they need not travel.

Such are frozen layers, and initial weights that every rank has drawn from one seed.
"""

from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.blocks import BLOCK_BYTES, SHARES_BELOW, Block, block_of, cuts
from samestep.core.reduce.combine import Bytes
from samestep.device import arrays as device_arrays


def fill(
    target: Bytes, lacking: Mapping[Block, int], arrays: Iterable[NDArray[Any]]
) -> list[Block]:
    """Writes each block that it finds at its offset in `target`, and returns those blocks."""
    left, sizes = dict(lacking), {block.size for block in lacking}
    staging = np.empty(BLOCK_BYTES, np.uint8)
    for array in arrays:
        if array.nbytes < SHARES_BELOW or not array.flags.c_contiguous:
            continue
        raw = array.reshape(-1).view(np.uint8)
        for cut in cuts(0, [len(raw)]):
            if len(cut) not in sizes or not left:
                continue
            data = raw[cut.start : cut.stop]
            if device_arrays.on_device(array):
                device_arrays.copy(staging[: len(cut)], data)
                data = staging[: len(cut)]
            if (offset := left.pop(block_of(data), None)) is not None:
                target[offset : offset + len(data)] = data
    return [block for block in lacking if block not in left]
