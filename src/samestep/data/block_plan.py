"""Chooses the settings of the block order, for Parquet, Arrow and `index --in-blocks`.

That order reads the corpus along many lanes at once, and each lane shuffles a window of a few
blocks at a time. The settings depend on the data alone, never on a job or a machine.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from samestep.core.order.shuffle import Blocks
from samestep.core.order.steps import whole_number
from samestep.data.manifest import starts

POOL_BYTES, POOL_SHARE = 4 << 30, 256
"""The memory for all lanes' windows: this many bytes, or 1/POOL_SHARE of the corpus if more."""
FEWEST_LANES, MOST_LANES = 128, 4096
RANGE_BYTES = 2 << 20
"""A block of records that are byte ranges is this large, which makes a request worth its wait."""


def choose_blocks(
    rows: NDArray[np.uint32], blocks_per_file: Sequence[int], decoded_bytes: int, lanes: int | None
) -> tuple[list[int], Blocks]:
    """The number of records in each file, and the order's settings.

    `rows` has the number of rows in every stored block, file after file.
    """
    firsts, first_blocks = starts(rows), starts(blocks_per_file)
    records = int(firsts[-1])
    sizes, repeats = np.unique(rows, return_counts=True)
    usual = int(sizes[np.argmax(sizes * repeats)])
    in_file = firsts[:-1] - np.repeat(firsts[first_blocks[:-1]], blocks_per_file)
    aligned = int(((rows == usual) & (in_file % usual == 0)).sum()) * usual
    if aligned >= 0.75 * records:
        block, window = usual, 2
    else:
        # The stored blocks vary in size, so the order's equal blocks cut through them. Each cut has
        # about one stored block decoded twice, so longer blocks are used, which make cuts rare.
        block, window = 4 * round(np.average(rows, weights=rows)), 1
    counts: list[int] = np.diff(firsts[first_blocks]).tolist()
    return counts, _with_lanes(block, window, records, decoded_bytes, lanes)


def choose_ranges(records: int, stored_bytes: int, lanes: int | None) -> Blocks:
    """The order's settings for records that could be read one by one."""
    block = max(RANGE_BYTES * records // max(stored_bytes, 1), 1)
    return _with_lanes(min(block, records), 2, records, stored_bytes, lanes)


def _with_lanes(
    block: int, window: int, records: int, decoded_bytes: int, lanes: int | None
) -> Blocks:
    if lanes is None:
        pool = max(POOL_BYTES, decoded_bytes // POOL_SHARE)
        fit = pool * records // max(block * window * decoded_bytes, 1)
        lanes = min(max(1 << max(fit.bit_length() - 1, 0), FEWEST_LANES), MOST_LANES)
    lanes = whole_number("--lanes", lanes, 1)
    if records < 4 * lanes * block:
        window = 1  # The lanes hold much of the corpus anyway, and wider windows overlap more.
    return Blocks(rows=block, window=window, lanes=lanes)
