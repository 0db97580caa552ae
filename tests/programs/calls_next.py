"""A `while` loop that asks for each step, and never asks beyond the last."""

import numpy as np
import trial

import samestep

state = {"weights": np.zeros(8), "done": 0}


def gradient(part):
    x = trial.X[part.ids]
    return {"grad": (x @ state["weights"] - trial.Y[part.ids]) @ x}


job = samestep.join(trial.DATA, state=state, **trial.JOB)
steps = job.map_reduce(gradient)
while state["done"] < trial.JOB["steps"]:
    step, total = next(steps)
    trial.maybe_die(step)
    state["weights"] -= 0.003 * total["grad"]
    state["done"] += 1
trial.report(job, state["weights"])
