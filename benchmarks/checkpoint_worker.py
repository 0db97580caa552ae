"""A large state and short steps, so that `checkpoints.py` sees what a checkpoint adds to them."""

import sys
import time

import numpy as np

import samestep

ARRAY_BYTES = 16 << 20
STEP_S = 0.02


def function(part: samestep.Part) -> dict[str, float]:
    time.sleep(STEP_S)
    return {"x": float(part.ids.sum())}


times, size, named = sys.argv[1], int(sys.argv[2]), set(map(int, sys.argv[3:]))
random = np.random.default_rng(0)
arrays = [random.random(ARRAY_BYTES // 4, np.float32) for _ in range(size // ARRAY_BYTES)]
data = samestep.Manifest.from_counts([10**9])
with samestep.join(data, seed=7, global_batch=64, state={"arrays": arrays}) as job:
    for step, total in job.map_reduce(function):
        for array in arrays:
            array[:: 1 << 18] = total["x"]  # Every block changes.
        if step.number + 1 in named:
            job.checkpoint("timed")
        if job.rank == 0:
            with open(times, "a") as file:
                file.write(f"{step.number} {time.time():.6f}\n")
