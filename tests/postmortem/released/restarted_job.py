"""Has a variable outside `state`, which 1f57569 named in the ledger. $STARTS limits its starts."""

import os
import time

import numpy as np

import samestep

if "STARTS" in os.environ:
    with open("starts", "a") as starts:
        starts.write(".")
    while os.path.getsize("starts") > int(os.environ["STARTS"]):
        time.sleep(1)

state, passes = {"total": np.zeros(1)}, 0
manifest = samestep.Manifest.from_counts([64])
with samestep.join(manifest, seed=3, global_batch=8, slots=4, state=state) as job:
    for _, sums in job.map_reduce(lambda part: {"ids": part.ids.sum()}):
        passes += 1
        state["total"] = state["total"] / 2 + sums["ids"] * min(passes, 1)
if job.rank == 0:
    print("model", state["total"].tobytes().hex())
