"""Each rank gathers its predictions in a list and in a mapped file, and writes them at the end."""

import os

import numpy as np
import trial

import samestep


def predict(part):
    scores = trial.X[part.ids] @ state["w"]
    rows.extend(zip(part.ids.tolist(), scores.tolist(), strict=True))
    table[part.ids] = scores
    return trial.squares(state["w"], part)


rank, rows, state = os.environ["RANK"], [], {"w": np.zeros(8)}
table = np.lib.format.open_memmap(f"table-{rank}.npy", "w+", np.float64, (len(trial.X),))
with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
    for step, total in job.map_reduce(predict):
        trial.maybe_die(step)
        state["w"] -= 0.003 * total["grad"]
np.savetxt(f"rows-{rank}.txt", rows)
trial.report(job, state["w"])
