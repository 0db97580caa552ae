"""The permutation in NumPy, as it was first written. It gives the same values as the C."""

import timeit
from functools import partial
from math import isqrt

import numpy as np

from samestep.core.order_shuffle import permute as native


def _mix(z):
    z = z * np.uint64(0xBF58476D1CE4E5B9)
    return (z ^ (z >> np.uint64(32))) * np.uint64(0x94D049BB133111EB)


def permute(values, tweaks, size, key, inverse=False):
    """Send each value through the permutation of `[0, size)` that `key` and its tweak choose."""
    rows = isqrt(size - 1) + 1
    sides = (np.uint64(rows), np.uint64(-(-size // rows)))
    rounds = range(8 if size > 1 << 16 else 24)
    keys = _mix(tweaks.astype(np.uint64) + np.uint64(key))
    keys = _mix(keys ^ (keys >> np.uint64(32)))
    out = values.astype(np.uint64)
    todo = np.arange(len(out))
    while len(todo):
        halves = list(np.divmod(out[todo], sides[1]))
        own = keys[todo]
        for turn in reversed(rounds) if inverse else rounds:
            side = sides[turn & 1]
            noise = _mix(halves[~turn & 1] + own + np.uint64(turn * 0x9E3779B97F4A7C15 % 2**64))
            shift = (noise >> np.uint64(32)) * side >> np.uint64(32)
            moved = halves[turn & 1] + (side - shift if inverse else shift)
            halves[turn & 1] = np.minimum(moved, moved - side)
        out[todo] = halves[0] * sides[1] + halves[1]
        todo = todo[out[todo] >= size]
    return out.astype(np.int64)


for count in (52, 16_384):
    arguments = np.arange(count), np.zeros(count, np.int64), 3_200_000_000, 5
    assert (permute(*arguments) == native(*arguments)).all()
    for name, way in (("NumPy", permute), ("C", native)):
        seconds = min(timeit.repeat(partial(way, *arguments), number=10, repeat=20)) / 10
        print(f"{name}, {count} at a time: {count / seconds / 1e6:.1f} million a second")
