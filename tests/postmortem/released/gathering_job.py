"""A comprehension gathers the steps, and the last line exports them."""

import numpy as np

import samestep

data = samestep.Manifest.from_counts([48])
with samestep.join(data, seed=1, global_batch=4, slots=2, state={"w": np.zeros(2)}) as job:
    rows = [step.number for step, _ in job.map_reduce(lambda part: {"g": len(part.ids)})]
if job.rank == 0:
    np.save("rows.npy", rows)
