"""Ways to make 256 MiB of 8 MiB blocks durable, taken in turn. See ../checkpoints-as-blocks.md."""

import mmap
import os
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

BLOCK, COUNT = 8 << 20, 32
data = memoryview(mmap.mmap(-1, BLOCK * COUNT))
data[:] = os.urandom(BLOCK) * COUNT


def seconds(threads: int, flags: int) -> float:
    def write(number: int) -> None:
        file = os.open(f"{folder}/{number}", os.O_CREAT | os.O_WRONLY | flags)
        os.write(file, data[number * BLOCK : (number + 1) * BLOCK])
        os.fsync(file)
        os.close(file)

    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(threads) as pool:
        began = time.monotonic()
        list(pool.map(write, range(COUNT)))
        return time.monotonic() - began


ways = [(1, 0), (4, 0), (16, 0), (4, os.O_DIRECT)]
rounds = [[seconds(*way) for way in ways] for _ in range(5)]
for way, times in zip(ways, zip(*rounds, strict=True), strict=True):
    print(way, f"{statistics.median(times):.2f} ({min(times):.2f} to {max(times):.2f})")
