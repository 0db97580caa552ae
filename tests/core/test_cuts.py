import random
from itertools import accumulate, pairwise

import numpy as np
import pytest

from samestep.core.blocks import BLOCK_BYTES, SHARES_BELOW, block_of, cuts

MIB = 1 << 20


def uneven_sizes(seed):
    draw = random.Random(seed)
    return [int(2 ** draw.uniform(-1, 26)) for _ in range(draw.randrange(200))]


@pytest.mark.parametrize("seed", range(20))
def test_blocks_cover_the_file_and_a_large_tensor_shares_none(seed):
    sizes = uneven_sizes(seed)
    blocks = cuts(640, sizes)
    assert blocks[0] == range(640)
    assert blocks[-1].stop == 640 + sum(sizes)
    assert all(left.stop == right.start for left, right in pairwise(blocks))
    assert all(0 < len(block) <= BLOCK_BYTES for block in blocks)
    ends = {block.stop for block in blocks}
    for start, stop in pairwise(accumulate(sizes, initial=640)):
        assert stop - start < SHARES_BELOW or {start, stop} <= ends


def test_small_tensors_fill_a_block_before_they_begin_another():
    blocks = cuts(64, [MIB // 2] * 17 + [9 * MIB, 0, 4, 4])
    assert list(map(len, blocks)) == [64, 8 * MIB, MIB // 2, 8 * MIB, MIB, 8]


def test_a_name_is_that_of_the_bytes():
    data = np.arange(256, dtype=np.uint8)
    assert block_of(np.tile(data, 2)[256:]) == block_of(data) != block_of(data[::-1].copy())
    assert block_of(data[:0]).digest.hex() == "99aa06d3014798d86001c324468d497f"
