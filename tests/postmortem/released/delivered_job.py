"""Its `on_metrics` callback collects in a list, and has another name where it is given."""

import numpy as np

import samestep

state, rows = {"w": np.zeros(2)}, []
callbacks = [lambda number, _: rows.append(number)]

data = samestep.Manifest.from_counts([48])
with samestep.join(data, seed=1, global_batch=4, slots=2, state=state) as job:
    job.on_metrics(callbacks[0])
    for _, total in job.map_reduce(lambda part: {"g": len(part.ids)}):
        state["w"] += total["g"]
if job.rank == 0:
    print(rows)
