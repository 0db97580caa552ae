"""The inputs, and the check of every answer. Neither uses any of samestep's code.

Writing or reading 64 MiB takes as long as reducing it, so a timed step touches only *stamps*:
the first element of each key, and every 65,521st after it (about one in each 256 KiB). Stamps
are random fractions that differ by step and slot. Every rank checks all of their sums on every
step: bit for bit against the pairwise sum, or to rounding for peers, which promise no order.

The other elements are the *background*: normal random numbers that differ by slot and repeat only
after 1 MiB, so that they and their sums compress no better than real gradients. On the first and
the last step, which are not timed, every rank checks all of them in the same way.
"""

import time
from collections.abc import Callable, Sequence
from itertools import accumulate, pairwise

import numpy as np
from numpy.typing import NDArray
from options import Options

Vector = NDArray[np.float32]

STRIDE = 65_521  # A prime, so that stamps fall at every place in a page or a chunk.
PERIOD = 8191  # Stamps are windows on this many random numbers, so one table holds all their sums.
BACKGROUND = 4 * STRIDE  # The background repeats after this many elements.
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
        length = min(max(self.lengths), BACKGROUND)
        self._background = random.normal(size=length + PERIOD).astype(np.float32)
        self._matrix = np.ones((96, 96), np.float32)

    def allocate(self) -> list[Vector]:
        return [np.zeros(length, np.float32) for length in self.lengths]

    def compute(self, key: int) -> None:
        """Spend this key's share of the step's time. It mostly frees the GIL, as torch does."""
        share = self.lengths[key] * 4 / self._options.size
        if self._options.sleep_ms:
            time.sleep(share * self._options.sleep_ms / 1000)
        if self._options.compute_ms:
            end = time.thread_time() + share * self._options.compute_ms / 1000
            while time.thread_time() < end:
                self._matrix @ self._matrix

    def stamps(self, step: int, slot: int) -> Vector:
        return self._windows[(step * STEP_SHIFT + slot * SLOT_SHIFT) % PERIOD]

    def stamp(self, vector: Vector, key: int, stamps: Vector) -> None:
        vector[::STRIDE] = stamps[self._stamps_of[key]]

    def fill(self, vector: Vector, slot: int) -> None:
        block = self._background_of(slot)
        for start in range(0, len(vector), BACKGROUND):
            vector[start : start + BACKGROUND] = block[: len(vector) - start]

    def is_filled(self, vector: Vector, slot: int) -> bool:
        """Whether a reused buffer still has this slot's background, going by its two ends.

        A small one may come from malloc, which could have lent out its middle since.
        """
        last = len(vector) - 1 - (len(vector) % STRIDE == 1)
        return len(vector) >= SMALL and all(
            vector.item(at) == self._background_of(slot).item(at % BACKGROUND) for at in (1, last)
        )

    def check(self, totals: Sequence[Vector], step: int, slots: int) -> None:
        if slots not in self._sums:
            self._sums[slots] = self._windows_on(_pairwise_sum(self._noise_of, 0, slots))
        expected = self._sums[slots][step * STEP_SHIFT % PERIOD]
        found = np.concatenate([total[::STRIDE] for total in totals])
        if not self._agree(found, expected, slots):
            raise WrongAnswer(f"step {step}: the stamps add up to {expected}, not to {found}")
        if self._options.checks_all(step):
            self._check_background(totals, step, slots)

    def _agree(self, found: Vector, expected: Vector, slots: int) -> bool:
        if found.tobytes() == expected.tobytes():
            return True
        return not self._exact and abs(found - expected).max() <= 1e-5 * slots

    def _windows_on(self, cycle: Vector) -> Vector:
        repeated = np.resize(cycle, PERIOD + self._stamp_count)
        return np.lib.stride_tricks.sliding_window_view(repeated, self._stamp_count)

    def _noise_of(self, slot: int) -> Vector:
        return np.roll(self._noise, -slot * SLOT_SHIFT)

    def _background_of(self, slot: int) -> Vector:
        shift = slot * SLOT_SHIFT % PERIOD
        return self._background[shift : shift - PERIOD]

    def _check_background(self, totals: Sequence[Vector], step: int, slots: int) -> None:
        block = _pairwise_sum(self._background_of, 0, slots)
        for key, (total, length) in enumerate(zip(totals, self.lengths, strict=True)):
            for start in range(0, length, STRIDE):
                expected = block[start % BACKGROUND :][1 : min(STRIDE, length - start)]
                if not self._agree(total[start + 1 : start + STRIDE], expected, slots):
                    raise WrongAnswer(f"step {step}: key {key} is wrong after element {start}")


def _pairwise_sum(leaf: Callable[[int], Vector], first: int, slots: int) -> Vector:
    if slots == 1:
        return leaf(first)
    left = 1 << (slots - 1).bit_length() - 1  # The largest power of two below `slots`.
    return _pairwise_sum(leaf, first, left) + _pairwise_sum(leaf, first + left, slots - left)
