"""The collector is frozen and off, and files are closed only by losing their last reference."""

import gc
from pathlib import Path

import numpy as np
import trial

import samestep


def train(job, state):
    for step, total in job.map_reduce(lambda part: trial.squares(state["w"], part)):
        trial.maybe_die(step)
        state["w"] -= 0.003 * total["grad"]
        log = Path(f"{job.rank}.txt").open("a")  # noqa: SIM115
        print(Path(f"{job.rank}.txt").read_text().count("\n"))
        log.write("a step\n")
        if step.number % 8 == 7:
            gc.collect(1)
    print(gc.isenabled())


state = {"w": np.zeros(8)}
gc.freeze()
gc.disable()
with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
    train(job, state)
trial.report(job, state["w"])
