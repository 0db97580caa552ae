"""Keeps a list outside `state`. With SLEEP=step:seconds, it is slow, and with KILL it dies once."""

import os
import signal
import time

import numpy as np

import samestep

state, totals = {"w": np.zeros(2)}, []


def gradient(part):
    step, _, seconds = os.environ.get("SLEEP", "").partition(":")
    if step == str(number := int(state["w"][0]) // 4):
        time.sleep(float(seconds))
    if number == 9 and os.path.exists("KILL"):
        os.remove("KILL")
        os.kill(os.getpid(), signal.SIGKILL)
    return {"g": len(part.ids)}


data = samestep.Manifest.from_counts([48])
with samestep.join(data, seed=1, global_batch=4, slots=1, state=state) as job:
    for _, total in job.map_reduce(gradient):
        state["w"] += total["g"]
        totals.append(int(state["w"][0]))
np.save("totals.npy", totals)
