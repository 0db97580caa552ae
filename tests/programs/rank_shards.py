"""Each rank reads only its own share of the data, chosen by RANK, as under torchrun."""

import os

import numpy as np
import trial

import samestep

rank, size = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
mine, targets = trial.X[rank::size], trial.Y[rank::size]
state = {"weights": np.zeros(8)}


def gradient(part):
    rows = part.ids % len(mine)
    return {"grad": (mine[rows] @ state["weights"] - targets[rows]) @ mine[rows]}


with samestep.join(trial.DATA, seed=1, global_batch=32, steps=20, state=state) as job:
    for step, total in job.map_reduce(gradient):
        trial.maybe_die(step)
        state["weights"] -= 0.003 * total["grad"]
trial.report(job, state["weights"])
