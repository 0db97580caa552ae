"""A state of 40 MiB, half of it frozen, and a list that each rank carries."""

import numpy as np

import samestep

random = np.random.default_rng(0)
state = {name: random.random(5 << 20, np.float32) for name in ("frozen", "w")} | {"count": 0}
seen = []
data = samestep.Manifest.from_counts([48])
with samestep.join(data, seed=1, global_batch=4, slots=4, state=state) as job:
    for step, total in job.map_reduce(lambda part: {"g": float(part.ids.sum())}):
        seen.append(step.number)
        state["w"] += np.float32(total["g"] / len(seen) / 1000)
        state["count"] += 1
if job.rank == 0:
    print("RESULT", state["w"].sum(dtype=float), state["frozen"].sum(dtype=float), len(seen))
