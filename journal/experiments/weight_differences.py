"""Sizes and speeds of differences, on the weights that `real_updates.py` saves.

    python weight_differences.py FOLDER

Times are of one thread's CPU, with the checksums, as medians of five.
"""

import sys
import time
from pathlib import Path

import numpy as np
from ml_dtypes import bfloat16

from samestep.core.shards.cut import LONGEST
from samestep.worker.sharded import differences


def measure(before, after):
    size, seconds = 0, np.zeros(2)
    for at in range(0, len(before), LONGEST):
        base, result = (each[at : at + LONGEST].copy().view(np.uint8) for each in (before, after))
        began = time.thread_time()
        made = differences.make(base, result, before.itemsize, lambda n: np.empty(n, np.uint8))
        between = time.thread_time()
        base = differences.applied(made, len(base), before.itemsize, base.view)
        seconds += between - began, time.thread_time() - between
        assert np.array_equal(base, result)
        size += len(made)
    return size / before.nbytes, *(before.nbytes / seconds / 1e9)


for path in sorted(Path(sys.argv[1]).glob("*.npz")):
    for dtype in map(np.dtype, (bfloat16, np.float32)):
        ends = [np.load(path)[name].astype(dtype) for name in ("before", "after")]
        size, makes, applies = np.median([measure(*ends) for _ in range(5)], axis=0)
        print(path.stem, dtype, f"{size:.3f}: made at {makes:.2f}, applied at {applies:.2f} GB/s")
