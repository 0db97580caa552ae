"""Keeps a count outside `state` that it only prints, which version 0.4 took for harmless."""

import numpy as np

import samestep

data, state, records = samestep.Manifest.from_counts([48]), {"w": np.zeros(2)}, 0
with samestep.join(data, seed=1, global_batch=4, slots=1, state=state) as job:
    for _, total in job.map_reduce(lambda part: {"g": len(part.ids)}):
        state["w"] += total["g"]
        records += int(total["g"])
print(f"{records} records")
