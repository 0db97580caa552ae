"""Candidate orders for a reproducible sum: their error, their cost, and what machines send."""

import timeit

import numpy as np

from samestep.core import tree


def left_to_right(rows):
    total = rows[0].copy()
    for row in rows[1:]:
        total += row
    return total


def neighbours(rows):
    while len(rows) > 1:
        rows = np.concatenate([rows[:-1:2] + rows[1::2], rows[len(rows) // 2 * 2 :]])
    return rows[0]


def halves(rows):
    middle = (len(rows) + 1) // 2
    return halves(rows[:middle]) + halves(rows[middle:]) if len(rows) > 1 else rows[0]


def fixed_point(rows):
    """Any order gives these bits, but the scale needs a max over all ranks first."""
    scale = 2.0 ** (62 - len(rows).bit_length() - np.frexp(abs(rows).max(axis=0))[1])
    return ((rows * scale).astype(np.int64).sum(axis=0) / scale).astype(np.float32)


def in_float64(rows):
    return left_to_right(rows.astype(np.float64)).astype(np.float32)


def halves_cover(start, stop, low, high):
    """How many subtrees of the halving tree over [low, high) make up [start, stop)."""
    if stop <= low or high <= start:
        return 0
    if start <= low and high <= stop:
        return 1
    middle = (low + high + 1) // 2
    return halves_cover(start, stop, low, middle) + halves_cover(start, stop, middle, high)


rng = np.random.default_rng(0)
rows = rng.normal(0.5, 1, (512, 2**16)).astype(np.float32)
exact = rows.sum(axis=0, dtype=np.longdouble)
print("512 slots: RMS error in last places, ms")
for order in left_to_right, neighbours, halves, fixed_point, in_float64:
    error = (order(rows) - exact) / np.spacing(exact.astype(np.float32))
    seconds = min(timeit.repeat(lambda order=order: order(rows), number=1, repeat=3))
    print(f"  {order.__name__:14} {np.sqrt((error**2).mean()):.2f} {seconds * 1000:.0f}")

wide = (rng.normal(size=(512, 2**16)) * 10.0 ** rng.uniform(-8, 0, (512, 1))).astype(np.float32)
changed = left_to_right(wide.astype(np.float64)) != neighbours(wide.astype(np.float64))
print(f"float64 sums that depend on the order, before rounding: {changed.mean():.0%}")
wide[-1] = -wide[:-1].sum(axis=0, dtype=np.float64)
changed = in_float64(wide) != neighbours(wide.astype(np.float64)).astype(np.float32)
print(f"and after rounding to float32, when the terms nearly cancel: {changed.mean():.0%}")

print("vectors that a machine sends (mean, most): neighbours, halves")
for machines, workers in (64, 8), (63, 8), (50, 8), (50, 4), (64, 6), (64, 7):
    leaves = machines * workers
    runs = [(start, start + workers) for start in range(0, leaves, workers)]
    ours = [len(tree.cover(*run, leaves)) for run in runs]
    theirs = [halves_cover(*run, 0, leaves) for run in runs]
    print(f"  {machines} x {workers}:", *(f"{np.mean(n):.2f} {max(n)};" for n in (ours, theirs)))
