"""A leaf that is drafted gives the subtrees that the same leaf gives when it is added whole."""

import numpy as np
import pytest

from samestep.core.reduce._scale import scale
from samestep.core.reduce.spec import Spec
from samestep.transport.memory import Pool
from samestep.worker.body.subtrees import Subtrees

LENGTH = 3001


@pytest.mark.parametrize("seed", range(20))
def test_drafts_have_the_bits_of_the_sum_tree(seed):
    rng = np.random.default_rng(seed)
    leaves = int(rng.integers(1, 20))
    start = int(rng.integers(leaves))
    stop = int(rng.integers(start, leaves)) + 1
    spec = Spec("", "key", "sum", "float32", (LENGTH,), False, (), 0, leaves)
    sent = {}, {}
    added, drafted = (Subtrees(spec, ((start, stop),), Pool(), each.__setitem__) for each in sent)
    for leaf in rng.permutation(range(start, stop)).tolist():
        values = rng.standard_normal(LENGTH, np.float32)
        # Any bits at all, then zeros of both signs and numbers too small to be normal.
        values[:100] = rng.integers(2**32, size=100, dtype=np.uint32).view(np.float32)
        values[100:200] = rng.choice([0.0, -0.0, 1e-42, np.inf, -np.inf], 100)
        factor = float(rng.integers(1, 1000) / 7)
        with np.errstate(all="ignore"):
            added.add(leaf, values * factor, None)
        draft, cut = drafted.draft(leaf), int(rng.integers(LENGTH))
        draft.write(cut, values[cut:], factor)
        draft.write(0, values[:cut], factor)
        draft.finish()
    whole, in_pieces = ({span: data.tobytes() for span, data in each.items()} for each in sent)
    assert whole
    assert whole == in_pieces


def test_vectors_of_other_lengths_are_refused():
    short, long = np.ones(3, np.float32), np.ones(4, np.float32)
    for out, source, addends in [(short, long, ()), (long, long, (short,))]:
        with pytest.raises(ValueError, match="lengths differ"):
            scale(out, source, 1.0, addends)
