"""Would summing the first slices while workers still copy the later ones shorten a step?

Eight threads stand in for the workers, with no messages, so this is the most that it could gain.
"""

import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from samestep.agent.cores import CORES, confine
from samestep.core import arithmetic, tree
from samestep.transport import memory

WORKERS, LENGTH, HELPERS = 8, 16 << 20, len(CORES) // 2
MERGES = tree.merges(tuple((i, i + 1) for i in range(WORKERS)), WORKERS)
own = [np.ones(LENGTH, np.float32) for _ in range(WORKERS)]
*shared, result = (memory.allocate(LENGTH * 4).view(np.float32) for _ in range(WORKERS + 1))


def helper(index):
    confine(0, index, HELPERS)
    arithmetic.help_fold()


def copy(worker, pieces, copied):
    confine(0, worker, WORKERS)
    for piece, semaphore in zip(pieces, copied, strict=True):
        arithmetic.copy(shared[worker][piece], own[worker][piece])
        semaphore.release()


def step(workers, slices):
    pieces = [slice(i * LENGTH // slices, (i + 1) * LENGTH // slices) for i in range(slices)]
    copied = [threading.Semaphore(0) for _ in pieces]
    began = time.perf_counter()
    for worker in range(WORKERS):
        workers.submit(copy, worker, pieces, copied)
    for piece, semaphore in zip(pieces, copied, strict=True):
        for _ in range(WORKERS):
            semaphore.acquire()
        arithmetic.fold(result[piece], [each[piece] for each in shared], MERGES, "sum")
    return (time.perf_counter() - began) * 1e3


for index in range(HELPERS):
    threading.Thread(target=helper, args=[index], daemon=True).start()
with ThreadPoolExecutor(WORKERS) as workers:
    turns = [{slices: step(workers, slices) for slices in (1, 4, 8, 16, 64)} for _ in range(60)]
for slices in turns[0]:
    times = [turn[slices] for turn in turns]
    print(f"{slices} slices: median {statistics.median(times):.1f} ms, best {min(times):.1f}")
