"""How long the leader takes to mend a wide job's placement, and how even the result is."""

import signal
import time
from collections import Counter

from samestep.core.entries import Machine
from samestep.core.shards.cut import Tensor, cut, length
from samestep.core.shards.placement import holders, place

LIMIT_S = 20


def gpt(width, layers):
    block = [3 * width**2, width**2, 4 * width**2, 4 * width**2, 3 * width, 4 * width] + [width] * 6
    sizes = [50257 * width, 1024 * width, *block * layers]
    return [
        length(x)
        for x in cut([Tensor(str(at), "float32", (x,), False) for at, x in enumerate(sizes)])
    ]


def timed(lengths, size, gone, come, zones):
    every = [Machine(x, f"h{x}:1", 1, f"h{x}", "abcde"[x % zones]) for x in range(size + come)]
    old, pool = every[:size], every[gone:]
    before = place(dict(enumerate(old)), 3, lengths), old
    began = time.perf_counter()
    signal.alarm(LIMIT_S)
    try:
        placement = place(dict(enumerate(pool)), 3, lengths, before)
    except KeyboardInterrupt:
        return f"over {LIMIT_S} s"
    signal.alarm(0)
    took, loads = time.perf_counter() - began, Counter()
    for each, places in zip(lengths, holders(placement), strict=True):
        loads.update(dict.fromkeys(places, each))
    return f"{took:.3f} s, fullest {max(loads.values()) * len(pool) / 3 / sum(lengths):.2f}"


signal.signal(signal.SIGALRM, signal.default_int_handler)
for lengths in gpt(1600, 48), gpt(4096, 32):
    for change in (
        (256, 1, 0, 1),
        (512, 1, 0, 1),
        (1000, 1, 0, 1),
        (1000, 1, 0, 3),
        (1000, 500, 0, 3),
        (1000, 900, 900, 2),
        (500, 0, 500, 3),
        (4, 0, 996, 2),
    ):
        print(len(lengths), "pieces", change, timed(lengths, *change), flush=True)
