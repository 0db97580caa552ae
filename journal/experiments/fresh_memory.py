"""What it costs to put 64 MiB into fresh shared memory, and to read it from another mapping."""

import mmap
import os
import time
from statistics import median

import numpy as np

SIZE = 64 << 20
POPULATE_READ, POPULATE_WRITE = 22, 23
source, target = np.ones(SIZE, np.uint8), np.ones(SIZE, np.uint8)


def fill(file, advice=None, reserve=True):
    os.posix_fallocate(file, 0, SIZE) if reserve else os.ftruncate(file, SIZE)
    mapping = mmap.mmap(file, SIZE)
    if advice:
        mapping.madvise(advice)
    np.copyto(np.frombuffer(mapping, np.uint8), source)
    return mapping


def read(file, advice=None):
    mapping = mmap.mmap(file, SIZE)
    if advice:
        mapping.madvise(advice)
    np.copyto(target, np.frombuffer(mapping, np.uint8))
    return mapping


WAYS = {
    "fallocate, then copy": fill,
    "fallocate, populate for writing, copy": lambda file: fill(file, POPULATE_WRITE),
    "fallocate, populate for reading, copy": lambda file: fill(file, POPULATE_READ),
    "populate for writing, copy": lambda file: fill(file, POPULATE_WRITE, reserve=False),
    "populate for reading, copy": lambda file: fill(file, POPULATE_READ, reserve=False),
    "pwrite": lambda file: os.pwrite(file, source, 0),
    "read it": read,
    "populate, then read it": lambda file: read(file, POPULATE_READ),
}
for name, way in WAYS.items():
    times = []
    for _ in range(7):
        file = os.memfd_create("trial")
        if "read it" in name:
            os.pwrite(file, source, 0)
        began = time.perf_counter()
        kept = way(file)
        times.append(time.perf_counter() - began)
        os.close(file)
        del kept
    print(f"{name:40}{median(times) * 1000:5.0f} ms")
