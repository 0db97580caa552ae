"""Keyed bijections of `[0, size)`, computed for each value on its own, with no table.

Every bit of arithmetic here is part of `ORDER_VERSION`.
"""

from dataclasses import dataclass
from hashlib import blake2b
from math import isqrt

import numpy as np
from numpy.typing import NDArray

from samestep.core.order import _permute

Ids = NDArray[np.int64]


def derive_key(*parts: int | str) -> int:
    """A 64-bit key. Hashing keeps (1, 0) apart from (0, 1), which a sum would not."""
    text = "/".join(map(str, parts)).encode()
    return int.from_bytes(blake2b(text, digest_size=8).digest(), "little")


def permute(values: Ids, tweaks: Ids, size: int, key: int, inverse: bool = False) -> Ids:
    """Send each value through the permutation of `[0, size)` that `key` and its tweak choose."""
    rounds = 8 if size > 1 << 16 else 24  # A round mixes less when the halves are small.
    moved = np.array(values, np.int64)
    tweaks = np.ascontiguousarray(tweaks, np.int64)
    _permute.permute(moved, tweaks, size, isqrt(size - 1) + 1, key, rounds, inverse)
    return moved


@dataclass(frozen=True, kw_only=True)
class Blocks:
    """How to shuffle data that can only be decoded a block at a time."""

    rows: int
    """Records in a block."""
    window: int
    """Blocks whose records are shuffled together."""
    lanes: int
    """Shares of a step that each read their own windows."""


class FullShuffle:
    """Any record can come at any place of a pass."""

    def __init__(self, records: int, key: int) -> None:
        self._records, self._key = records, key

    def record_at(self, places: Ids, passes: Ids) -> Ids:
        return permute(places, passes, self._records, self._key)

    def place_of(self, records: Ids, passes: Ids) -> Ids:
        return permute(records, passes, self._records, self._key, inverse=True)


class BlockShuffle:
    """Shuffles the blocks, then the records within each window of a few blocks.

    Files end in short blocks, and shuffling blocks of unequal size would take a table of where
    each one lands. So records are first lined up as every file's whole blocks followed by every
    file's leftovers. Cut evenly, that line falls on the real blocks' bounds until the leftovers.
    """

    def __init__(self, counts: Ids, blocks: Blocks, key: int) -> None:
        self._records = int(counts.sum())
        self._rows = blocks.rows
        self._window = blocks.rows * blocks.window
        self._block_key, self._window_key = derive_key(key, "blocks"), derive_key(key, "windows")
        leftovers = counts % blocks.rows
        ends = np.cumsum(counts)
        lengths = np.concatenate([counts - leftovers, leftovers])
        self._piece_ids = np.concatenate([ends - counts, ends - leftovers])[lengths > 0]
        self._piece_places = (np.cumsum(lengths) - lengths)[lengths > 0]

    def record_at(self, places: Ids, passes: Ids) -> Ids:
        line = self._move_blocks(self._shuffle_windows(places, passes, False), passes, False)
        return translate(line, self._piece_places, self._piece_ids)

    def place_of(self, records: Ids, passes: Ids) -> Ids:
        by_id = np.argsort(self._piece_ids)
        line = translate(records, self._piece_ids[by_id], self._piece_places[by_id])
        return self._shuffle_windows(self._move_blocks(line, passes, True), passes, True)

    def _shuffle_windows(self, places: Ids, passes: Ids, inverse: bool) -> Ids:
        whole, rest = divmod(self._records, self._window)
        window, inside = np.divmod(places, self._window)
        tweaks = passes * (whole + 1) + window
        for size, chosen in ((self._window, window < whole), (rest, window == whole)):
            if chosen.any():
                key = self._window_key
                inside[chosen] = permute(inside[chosen], tweaks[chosen], size, key, inverse)
        shuffled: Ids = window * self._window + inside
        return shuffled

    def _move_blocks(self, places: Ids, passes: Ids, inverse: bool) -> Ids:
        whole = self._records // self._rows
        block, inside = np.divmod(places, self._rows)
        if (chosen := block < whole).any():  # The one short block stays last.
            block[chosen] = permute(block[chosen], passes[chosen], whole, self._block_key, inverse)
        moved: Ids = block * self._rows + inside
        return moved


def translate(values: Ids, old_starts: Ids, new_starts: Ids) -> Ids:
    """Moves each value along with the run that holds it. `old_starts` must rise."""
    piece = np.searchsorted(old_starts, values, side="right") - 1
    return values - old_starts[piece] + new_starts[piece]
