"""A pool of threads reads the records, and another thread writes the weights."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import trial

import samestep


def read(index):
    return np.tanh(trial.X[index])


def gradient(part):
    x = np.stack(list(readers.map(read, part.ids)))
    return {"grad": (x @ state["w"] - trial.Y[part.ids]) @ x}


state, pending = {"w": np.zeros(8)}, []
with (
    ThreadPoolExecutor(2) as readers,
    ThreadPoolExecutor(1) as saver,
    samestep.join(trial.DATA, state=state, **trial.JOB) as job,
):
    for step, total in job.map_reduce(gradient):
        trial.maybe_die(step)
        state["w"] = state["w"] - 0.003 * total["grad"]
        if job.rank == 0 and step.number % 4 == 3:
            pending.append(saver.submit(np.save, f"weights-{step.number}", state["w"]))
    for each in pending:
        each.result()
trial.report(job, state["w"])
