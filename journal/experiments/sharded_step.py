"""Times AdamW on 64 Mi float32 weights, with no other compute, and adds up the machines' memory.

samestep run --machines 2 --coordinators 1 --dir RUN journal/experiments/sharded_step.py MODE COPIES

MODE is `plain`, `sharded`, or `copied`, in which each worker keeps weights of its own.
"""

import os
import re
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from statistics import median

import numpy as np

import samestep

mode, copies = sys.argv[1], int(sys.argv[2])
weights = {str(n): np.full(1 << 22, 0.5, np.float32) for n in range(16)}
kept = list(weights.values()) if mode == "copied" else None
spent, times = Counter(), []


def adamw(values, state, total):
    for at in range(0, len(values), 1 << 15):
        w, m, v, g = (x[at : at + (1 << 15)] for x in (values, state["m"], state["v"], total))
        m += 0.1 * (g - m)
        v += 0.01 * (g * g - v)
        w -= 0.001 * (m / (np.sqrt(v) + 1e-8) + 0.1 * w)


def first(values):
    return {"m": np.zeros_like(values), "v": np.zeros_like(values)}


def update(piece):
    began = time.thread_time()
    adamw(piece.weights, piece.state, piece.sum)
    spent[sys._getframe(2).f_locals["is_trial"]] += time.thread_time() - began


def body(step):
    for part in step.parts:
        for name, values in weights.items():
            if mode == "plain":
                part.contribute(name, values)
            else:
                moments.contribute(part, name, values)
    if mode == "plain":
        return {name: step.result(name) for name in weights}
    moments.norm(step)
    return moments.update(step, update)


def memory_mib():
    """Of every process that has this run's folder for its own."""
    total = 0
    for folder in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if os.readlink(folder / "cwd") == os.getcwd():
                total += int(re.search(r"Pss: +(\d+)", (folder / "smaps_rollup").read_text())[1])
    return total >> 10


if mode == "plain":
    moments = {name: first(values) for name, values in weights.items()}
else:
    moments = samestep.Sharded(weights, lambda piece: first(piece.weights), copies=copies)
data, state = samestep.Manifest.from_counts([99]), {"weights": weights, "moments": moments}
with samestep.join(data, seed=0, global_batch=4, steps=16, state=state) as job:
    for step, sums in job.steps(body):
        for name in sums or ():
            adamw(weights[name], moments[name], sums[name])
        times.append(time.perf_counter())
        if step.number == 15 and not job.rank:
            step_s = median(np.diff(times[4:]))
            cpu = f"trials {spent[True] / 16:.3f} s, updates {spent[False] / 16:.3f} s"
            print(f"{mode}: {step_s:.3f} s a step, {memory_mib()} MiB; on rank 0, {cpu}")
