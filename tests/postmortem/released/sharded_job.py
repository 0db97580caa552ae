"""Its argument changes nothing but the sharded state."""

import sys

import numpy as np

import samestep

weights = {"w": np.ones(1000, np.float32)}
sharded = samestep.Sharded(weights, lambda piece: {"mean": np.zeros_like(piece.weights)})


def update(piece):
    piece.state["mean"] += float(sys.argv[1]) * piece.weights


def body(step):
    for part in step.parts:
        sharded.contribute(part, "w", weights["w"])
    sharded.update(step, update)


data, state = samestep.Manifest.from_counts([16]), {"weights": weights, "sharded": sharded}
with samestep.join(data, seed=1, global_batch=2, slots=2, state=state) as job:
    for _ in job.steps(body):
        pass
