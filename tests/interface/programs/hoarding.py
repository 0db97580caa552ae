"""Keeps a small result of each step, and calls in another order on each slot if told to.

Prints the most shared memory that it held.
"""

import os
import sys

import numpy as np

import samestep

LENGTHS = {"a": 300_000, "b": 300_000, "c": 300_000, "histogram": 5000}
kept, most = [], 0
slots, steps = (1, 40) if sys.argv[1] == "in order" else (64, 2)


def body(step):
    for part in step.parts:
        for key in np.roll(list(LENGTHS), part.slot).tolist():
            part.contribute(key, np.full(LENGTHS[key], step.number + part.slot, np.float32))
    return step.result("histogram")


def shared_bytes():
    links = [entry for entry in os.scandir("/proc/self/fd") if entry.is_symlink()]
    files = (link for link in links if os.path.exists(link) and "memfd" in os.readlink(link))
    return sum(os.stat(file).st_size for file in files)


manifest = samestep.Manifest.from_counts([10_000])
with samestep.join(manifest, seed=1, global_batch=64, state=None, slots=slots, steps=steps) as job:
    for _, histogram in job.steps(body):
        kept.append(histogram)
        most = max(most, shared_bytes())
assert all((each == sum(range(step, step + slots))).all() for step, each in enumerate(kept))
print("MiB:", most >> 20)
