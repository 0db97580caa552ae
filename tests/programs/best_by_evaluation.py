"""All ranks share an evaluation, and the best weights so far are in the state and have a name."""

import numpy as np
import trial

import samestep


def measure(part):
    return {"loss": trial.squares(state["w"], part)["loss"], "count": len(part.ids)}


state = {"w": np.zeros(8), "best": None, "least": np.inf}
with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
    for step, total in job.map_reduce(lambda part: trial.squares(state["w"], part)):
        trial.maybe_die(step)
        state["w"] -= 0.02 * total["grad"]
        if step.number % 4 == 3:
            sums = job.evaluate(trial.DATA, measure, batch=50, name="held out")
            if (mean := float(sums["loss"] / sums["count"])) < state["least"]:
                state.update(least=mean, best=state["w"].copy())
                job.checkpoint("best")
            print(step.number, mean)
trial.report(job, state["best"], state["least"])
