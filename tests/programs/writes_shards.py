"""A job with no state. Each slot writes a file, and rank 0 joins them after the loop."""

import os
from pathlib import Path

import numpy as np
import trial

import samestep


def embed(part):
    temporary = f"{os.getpid()}.tmp.npz"
    np.savez(temporary, ids=part.ids, rows=np.tanh(trial.X[part.ids]))
    os.replace(temporary, f"shard-{part.ids[0]}.npz")
    return {"count": len(part.ids)}


with samestep.join(trial.DATA, seed=1, global_batch=16, slots=4, state=None) as job:
    for step, _ in job.map_reduce(embed):
        trial.maybe_die(step)
table = np.zeros_like(trial.X)
for path in Path().glob("shard-*.npz"):
    shard = np.load(path)
    table[shard["ids"]] = shard["rows"]
trial.report(job, table)
