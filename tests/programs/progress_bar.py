"""tqdm wraps the loop and shows the loss, and `enumerate` counts this process's steps."""

import numpy as np
import trial
from tqdm import tqdm

import samestep

state = {"w": np.zeros(8)}
with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
    steps = job.map_reduce(lambda part: trial.squares(state["w"], part))
    bar = tqdm(steps, total=20, disable=job.rank != 0)
    for index, (step, total) in enumerate(bar):
        trial.maybe_die(step)
        state["w"] -= 0.003 * total["grad"]
        bar.set_postfix(loss=float(total["loss"]))
        if index % 10 == 0:
            tqdm.write(f"{index} steps here")
trial.report(job, state["w"])
