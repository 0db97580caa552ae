"""A placement's slack is given up only where it would cost the width."""

from functools import partial

import ml_dtypes
import numpy as np
import pytest

from samestep.core.entries import Footprint, Machine, Sharding
from samestep.core.reduce.arithmetic import DTYPE_CODES
from samestep.core.shards.budget import plan
from samestep.core.shards.placement import place
from samestep.protocol.leader.recovery.shards import even_enough

PIECES, VECTOR, SLOTS = 777, 3235 * 10**6, 288
LENGTHS = (VECTOR // 2 // PIECES,) * PIECES
CODES = bytes([DTYPE_CODES[np.dtype(ml_dtypes.bfloat16)]] * PIECES)


@pytest.mark.parametrize(("size", "widths"), [(32, (4, 4)), (25, (2, 4)), (17, (2, 2))])
def test_a_loss_narrows_the_large_target_only_if_an_even_placement_would(size, widths):
    old = tuple(Machine(x, f"a{x}", 1, f"a{x}", memory=int(15.68 * 2**30)) for x in range(size))
    rest, before = old[1:], (place(dict(enumerate(old)), 3, LENGTHS), old)
    cut = Sharding(1, LENGTHS, CODES, 3, rounds=True), Footprint(*[VECTOR] * 4, 6 * VECTOR)

    def width(placement):
        return plan(*cut, placement, (), rest, SLOTS, balance=True).width

    mend = partial(place, dict(enumerate(rest)), 3, LENGTHS, before, None)
    chosen = even_enough(mend, width, SLOTS / len(rest))
    assert (width(mend()), width(chosen)) == widths
    assert (chosen == mend()) == (widths[0] == widths[1])
