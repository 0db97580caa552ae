"""An outer loop over epochs and an inner one over their steps, behind a progress bar."""

import itertools

import numpy as np
import trial

import samestep

state = {"weights": np.zeros(8), "history": []}


def gradient(part):
    x = trial.X[part.ids]
    errors = x @ state["weights"] - trial.Y[part.ids]
    return {"grad": errors @ x, "loss": errors @ errors}


job = samestep.join(trial.DATA, seed=1, global_batch=32, slots=4, epochs=3, state=state)
for epoch, steps in itertools.groupby(job.map_reduce(gradient), lambda pair: pair[0].epoch):
    for step, total in steps:
        trial.maybe_die(step)
        state["weights"] = state["weights"] - 0.003 * total["grad"]
        state["history"].append(float(total["loss"]))
    print("finished epoch", epoch)
trial.report(job, state["weights"], state["history"])
