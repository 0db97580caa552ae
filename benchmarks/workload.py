"""The inputs, and the check of every answer. Neither uses any of samestep's code.

Writing or reading 64 MiB takes as long as reducing it, so a timed step touches only *stamps*:
the first element of each key, and every 65,521st after it (about one in each 256 KiB). Stamps
are random fractions that differ by step and slot. Every rank checks all of their sums on every
step: bit for bit against the pairwise sum, or to rounding for peers, which promise no order.

The other elements are the *background*: whole numbers that differ by slot, whose sum is exact in
any order. On the first and the last step, which are not timed, every rank checks all of them.
"""

import time
from collections.abc import Sequence
from itertools import accumulate, pairwise

import numpy as np
from numpy.typing import NDArray
from options import Options

Vector = NDArray[np.float32]

STRIDE = 65_521  # A prime, so that stamps fall at every place in a page or a chunk.
PERIOD = 8191  # Stamps are windows on this many random numbers, so one table holds all their sums.
STEP_SHIFT, SLOT_SHIFT = 4099, 13
SMALL = 2**14


class WrongAnswer(Exception):
    pass


def uneven(total: int, parts: int, spread: float) -> list[int]:
    """Log-normal sizes of at least 1 that add up to `total`."""
    weights = np.random.RandomState(parts).lognormal(0, spread, parts).cumsum()
    ends = (weights / weights[-1] * (total - parts)).astype(np.int64)
    return [int(size) + 1 for size in np.diff(ends, prepend=0)]


class Workload:
    def __init__(self, options: Options, *, exact: bool) -> None:
        self.lengths = uneven(options.size // 4, options.keys, 0 if options.even else 2)
        self._options, self._exact = options, exact
        counts = list(accumulate((-(-length // STRIDE) for length in self.lengths), initial=0))
        self._stamps_of = [slice(*pair) for pair in pairwise(counts)]

        random = np.random.RandomState(0)
        self._noise = random.uniform(1, 2, PERIOD).astype(np.float32)
        self._stamp_count = counts[-1]
        self._windows = self._windows_on(self._noise)
        self._sums: dict[int, Vector] = {}  # By the number of slots.
        self._background = random.randint(1, 1000, STRIDE).astype(np.float32)
        self._background[1] = -1000  # Found nowhere else, so it marks a vector that was filled.
        self._matrix = np.ones((96, 96), np.float32)

    def allocate(self) -> list[Vector]:
        return [np.zeros(length, np.float32) for length in self.lengths]

    def compute(self, key: int) -> None:
        """Burn this key's share of the step's CPU time, mostly without the GIL, as torch does."""
        if self._options.compute_ms:
            share = self.lengths[key] * 4 / self._options.size
            end = time.thread_time() + share * self._options.compute_ms / 1000
            while time.thread_time() < end:
                self._matrix @ self._matrix

    def stamps(self, step: int, slot: int) -> Vector:
        return self._windows[(step * STEP_SHIFT + slot * SLOT_SHIFT) % PERIOD]

    def stamp(self, vector: Vector, key: int, stamps: Vector) -> None:
        vector[::STRIDE] = stamps[self._stamps_of[key]]

    def fill(self, vector: Vector, slot: int) -> None:
        block = self._background[: len(vector)] + slot % 512
        for start in range(0, len(vector), STRIDE):
            vector[start : start + STRIDE] = block[: len(vector) - start]

    def is_filled(self, vector: Vector, slot: int) -> bool:
        """Whether a reused buffer still has this slot's background, going by its two ends.

        A small one may come from malloc, which could have lent out its middle since.
        """
        last = len(vector) - 1 - (len(vector) % STRIDE == 1)
        return len(vector) >= SMALL and (
            vector.item(1) == self._background.item(1) + slot % 512
            and vector.item(last) == self._background.item(last % STRIDE) + slot % 512
        )

    def check(self, totals: Sequence[Vector], step: int, slots: int) -> None:
        if slots not in self._sums:
            self._sums[slots] = self._windows_on(self._pairwise_sum(0, slots))
        expected = self._sums[slots][step * STEP_SHIFT % PERIOD]
        found = np.concatenate([total[::STRIDE] for total in totals])
        if found.tobytes() != expected.tobytes() and (
            self._exact or not abs(found - expected).max() <= 1e-5 * slots
        ):
            raise WrongAnswer(f"step {step}: the stamps add up to {expected}, not to {found}")
        if self._options.checks_all(step):
            self._check_background(totals, step, slots)

    def _windows_on(self, cycle: Vector) -> Vector:
        repeated = np.resize(cycle, PERIOD + self._stamp_count)
        return np.lib.stride_tricks.sliding_window_view(repeated, self._stamp_count)

    def _pairwise_sum(self, first: int, slots: int) -> Vector:
        if slots == 1:
            return np.roll(self._noise, -first * SLOT_SHIFT)
        left = 1 << (slots - 1).bit_length() - 1  # The largest power of two below `slots`.
        return self._pairwise_sum(first, left) + self._pairwise_sum(first + left, slots - left)

    def _check_background(self, totals: Sequence[Vector], step: int, slots: int) -> None:
        block = self._background * slots + sum(slot % 512 for slot in range(slots))
        for key, (total, length) in enumerate(zip(totals, self.lengths, strict=True)):
            for start in range(0, length, STRIDE):
                if not np.array_equal(total[start + 1 : start + STRIDE], block[1 : length - start]):
                    raise WrongAnswer(f"step {step}: key {key} is wrong after element {start}")
