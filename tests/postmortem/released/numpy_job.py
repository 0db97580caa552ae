"""Its arithmetic is exact, so that every CPU gives the bits that the stored runs have."""

import os
import sys
import time

import numpy as np

import samestep

state = {"weights": np.zeros(4), "seen": 0, "rates": [0.5, 0.25]}


def gradient(part):
    return {"grad": (part.ids[:, None] % np.arange(2, 6) - state["weights"]).sum(0)}


manifest = samestep.Manifest.from_counts([50, 0, 14])
with samestep.join(manifest, seed=3, global_batch=8, steps=12, slots=4, state=state) as job:
    for step, total in job.map_reduce(gradient):
        state["weights"] += state["rates"][step.number % 2] * total["grad"] / 8
        state["seen"] += 8
        if step.number == 6 and "--break" in sys.argv:
            break
        while step.number == 6 and "HANG" in os.environ:
            time.sleep(1)
if job.rank == 0:
    print("model", state["weights"].tobytes().hex(), state["seen"])
