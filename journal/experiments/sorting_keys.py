"""One slot's time to pack 3,000 keys: as they come, and sorted by way of each kind of memory."""

import random
import time

import numpy as np

from samestep.transport.memory import Pool
from samestep.worker.sorter import Sorter

KIND = ("", (), 8), "sum", "float32"
NAMES = random.Random(0).sample([f"layer{key}" for key in range(3000)], 3000)


class SorterOnTheHeap(Sorter):
    """The loser: each key is held in a plain copy."""

    def add(self, slot, kind, field, array):
        self._held.setdefault(slot, []).append((field, kind, array.copy()))


def median_ms(kind, step, value):
    pool, times = Pool(), []
    for _ in range(21):
        began, sorter = time.thread_time(), kind(step, pool)
        for name in NAMES:
            sorter.add(0, KIND, (name, value.shape, False), value)
        sorter.end_all()
        del sorter
        times.append(time.thread_time() - began)
    return round(1000 * float(np.median(times)), 1)


Sorter(0, Pool()).sort_from_next_step()
WAYS = {"as they come": (Sorter, 5000), "pooled": (Sorter, 1), "heap": (SorterOnTheHeap, 1)}
for size in 256, 4096, 22_000:
    value = np.ones(size // 4, np.float32)
    print(size, "bytes:", {name: median_ms(*way, value) for name, way in WAYS.items()})
