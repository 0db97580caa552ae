"""Three ways to evaluate 2,000 parts. Parts sleep, so the figures do not need free cores.

samestep run --workers 8 --machines 2 --dir RUN journal/experiments/evaluation_ways.py
"""

import time

import numpy as np

import samestep

PARTS = 2000
held_out = samestep.Manifest.from_counts([PARTS])
COSTS = {
    "free": np.zeros(PARTS),
    "even": np.full(PARTS, 0.005),
    "sorted by length": np.linspace(0, 0.01, PARTS),
}


def timed(work, *arguments):
    began = time.perf_counter()
    work(*arguments)
    return time.perf_counter() - began


def everything(costs):
    for cost in costs:
        time.sleep(cost)


def farm(costs):
    job.evaluate(held_out, lambda part: everything(costs[part.ids]) or {"count": 1}, batch=1)


with samestep.join(held_out, seed=0, global_batch=PARTS, state=None) as job:
    list(job.map_reduce(lambda part: {"count": 1}))
    for name, costs in COSTS.items():
        shared_s = timed(farm, costs)
        # A collective lasts as long as its slowest rank's fixed share, which is the last one.
        fixed_s = timed(everything, np.array_split(costs, job.world_size)[-1])
        alone_s = timed(everything, costs)
        if job.rank == 0:
            print(f"{name}: farm {shared_s:.2f} s, fixed {fixed_s:.2f} s, alone {alone_s:.2f} s")
