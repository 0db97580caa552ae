"""A timer class, a moving mean of the step's time, and an estimate of the time that is left."""

import contextlib
import sys
import time
from collections import defaultdict

import numpy as np
import trial

import samestep


class Timers:
    def __init__(self):
        self.seconds = defaultdict(float)

    @contextlib.contextmanager
    def __call__(self, name):
        began = time.perf_counter()
        yield
        self.seconds[name] += time.perf_counter() - began


def gradient(part):
    with timers("compute"):
        return trial.squares(w, part)


w, timers, last = np.zeros(8), Timers(), time.time()
with samestep.join(trial.DATA, state={"w": w}, **trial.JOB) as job:
    for step, total in job.map_reduce(gradient):
        trial.maybe_die(step)
        with timers("update"):
            w -= 0.003 * total["grad"]
        took, last = time.time() - last, time.time()
        print(f"{took * (20 - step.number):.1f} s left", file=sys.stderr)
print(sorted(timers.seconds))
trial.report(job, w)
