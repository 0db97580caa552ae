"""The job of `spread.py`. Each worker notes when it calls `join`, and when that has returned."""

import os
import sys
import time

import numpy as np

import samestep

ARRAY_BYTES = 24 << 20

times, size, seeded = sys.argv[1], int(sys.argv[2]), sys.argv[3] == "True"
first = np.random.default_rng(0 if seeded else int(os.environ["RANK"])).random(
    ARRAY_BYTES // 4, np.float32
)
arrays = [first[: (size - at) // 4] + at // ARRAY_BYTES for at in range(0, size, ARRAY_BYTES)]
data, joined = samestep.Manifest.from_counts([10**9]), time.time()
with samestep.join(data, seed=7, global_batch=64, state={"arrays": arrays}) as job:
    restored = time.time()
    for step, total in job.map_reduce(lambda part: {"x": float(part.ids.sum())}):
        arrays[0][0] = total["x"]
        if step.number == job.first_step + 2:  # The ranks have compared their states by now.
            with open(times, "a") as file:
                file.write(f"{joined} {restored}\n")
        time.sleep(0.1)
