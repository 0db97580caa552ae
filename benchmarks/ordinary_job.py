"""The program of `ordinary_churn.py`: a count of steps that the step function reads, and losses.

They are plain variables, or with --tuned a part of `state`. Slots mostly sleep.
"""

import argparse
import time
from pathlib import Path

import numpy as np

import samestep

own = argparse.ArgumentParser(description=__doc__)
own.add_argument("--folder", type=Path, required=True)
own.add_argument("--slots", type=int, required=True)
own.add_argument("--slot-s", type=float, required=True)
own.add_argument("--tuned", action="store_true")
own.add_argument("--balance", action="store_true")
given = own.parse_args()
state = {"w": np.zeros(256)} | ({"global_step": 0, "losses": []} if given.tuned else {})
global_step, losses = 0, []


def gradient(part: samestep.Part) -> dict:
    time.sleep(given.slot_s)
    warm_up = min(1, ((state["global_step"] if given.tuned else global_step) + 1) / 1000)
    error = state["w"] - np.random.default_rng(part.ids).normal(1, size=256)
    return {"g": warm_up * error, "loss": np.square(error).mean()}


def note(step: int) -> None:
    with open(given.folder / "steps", "a") as file:
        file.write(f"{step} {time.time():.6f}\n")


def ordinary(job: samestep.Job) -> None:
    global global_step
    for step, total in job.map_reduce(gradient):
        state["w"] -= 0.1 * total["g"] / given.slots
        losses.append(float(total["loss"]))
        global_step += 1
        assert len(losses) == global_step == step.number + 1
        note(step.number)


def tuned(job: samestep.Job) -> None:
    for step, total in job.map_reduce(gradient):
        state["w"] -= 0.1 * total["g"] / given.slots
        state["losses"].append(float(total["loss"]))
        state["global_step"] += 1
        note(step.number)


data = samestep.Manifest.from_counts([10**9])
options = {"global_batch": given.slots, "slots": given.slots, "balance": given.balance}
with samestep.join(data, seed=1, state=state, **options) as job:
    (tuned if given.tuned else ordinary)(job)
