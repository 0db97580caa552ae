"""What one kill costs a small job, by the number of steps since its last checkpoint.

    samestep run --workers 2 --dir RUN journal/experiments/survivor_cost.py RUN STEPS [--balance]

A slot sleeps for 20 ms, so other load on the machine matters little.
"""

import os
import sys
import time
from pathlib import Path

import numpy as np

import samestep

folder, kill_at = Path(sys.argv[1]), int(sys.argv[2])
state = {"w": np.zeros(8 << 20, np.float32)}
data = samestep.Manifest.from_counts([10**6])
options = {"slots": 2, "steps": kill_at + 40, "balance": "--balance" in sys.argv}


def gradient(part):
    time.sleep(0.02)
    return {"g": np.full(16, part.ids.sum() % 7, np.float32)}


with samestep.join(data, seed=1, global_batch=8, state=state, **options) as job:
    for step, total in job.map_reduce(gradient):
        state["w"][:16] += total["g"]
        if job.rank == 0:
            with open(folder / "times", "a") as file:
                print(time.time(), file=file)
        if (step.number, job.rank) == (kill_at, 1) and not (folder / "killed").exists():
            (folder / "killed").touch()
            os.kill(os.getpid(), 9)
    if job.rank == 0:
        gaps = np.diff(np.loadtxt(folder / "times"))[3:]
        print(f"step {np.median(gaps):.3f} s, gap {gaps.max():.2f} s, w {state['w'][0]}")
