"""What a reduction is. Contributions meet only if their whole specs are equal."""

import math
from bisect import bisect_left
from collections.abc import Iterable
from functools import cache, cached_property
from itertools import accumulate
from typing import Literal

import numpy as np

from samestep.core.entries import Record
from samestep.core.reduce import arithmetic
from samestep.core.reduce.tree import Spans, joined

Op = Literal["sum", "mean", "min", "max", "broadcast", "gather", "agree"]
"""`agree` is the library's own barrier, which makes all slots name one root for a broadcast."""

TensorKind = bool | Literal["cuda"]
"""False for an array, True for a tensor on the CPU, and otherwise a tensor's kind of device."""

Name = tuple[str, str]
"""A group's name and a key. The group of all ranks has the empty name.

The key is empty only in a note of the library's own, whose topic takes the group's place.
"""

KEY_LIST: Name = ("", "")
"""Where `map_reduce` lists its keys for ranks that have no records."""

NEW_WEIGHTS = "new weights"
"""The key under which a piece's owner publishes them."""


class Spec(Record, frozen=True, cache_hash=True, dict=True):
    group: str
    key: str
    op: Op
    dtype: str
    shape: tuple[int, ...]
    tensor: TensorKind  # What it came as, and so goes back as on every rank.
    members: tuple[tuple[int, int], ...]  # The group's slots as half-open runs. Empty: all ranks.
    first: int  # The group's slots from this one on contribute,
    leaves: int  # and this many do. The others only receive.
    packed: bool = False  # Whether it is a pack of other keys. See `packing`.
    piece: int | None = None  # The piece of sharded state that it is for. See `core.shards.specs`.

    @property
    def name(self) -> Name:
        return self.group, self.key

    @property
    def internal(self) -> bool:
        """Whether the library made it for its own ends, so that no digest includes it."""
        return not self.key or self.op == "agree"

    @property
    def leaf_bytes(self) -> int:
        """What one slot contributes."""
        return math.prod(self.shape) * arithmetic.DTYPES[self.dtype].itemsize

    @property
    def result_shape(self) -> tuple[int, ...]:
        return (self.leaves, *self.shape) if self.op == "gather" else self.shape

    @property
    def result_dtype(self) -> np.dtype[np.generic]:
        return _result_dtype(self.dtype, self.op)

    @property
    def result_bytes(self) -> int:
        return math.prod(self.result_shape) * self.result_dtype.itemsize

    @property
    def copies(self) -> bool:
        """Whether the result is the contributions end to end, with no arithmetic."""
        return self.op not in arithmetic.OPS

    @property
    def is_difference(self) -> bool:
        """Whether it has a piece's new weights. Its size will not come again."""
        return self.piece is not None and self.key == NEW_WEIGHTS

    def members_below(self, slot: int) -> int:
        if not self.members:
            return slot
        begun = bisect_left(self.members, (slot,))  # How many runs start below the slot.
        overshoot = max(self.members[begun - 1][1] - slot, 0) if begun else 0
        return self._members_in_first_runs[begun] - overshoot

    @cached_property
    def _members_in_first_runs(self) -> list[int]:
        return [0, *accumulate(stop - start for start, stop in self.members)]

    def leaves_of(self, slots: Spans) -> Spans:
        """The runs of leaves that these slots contribute."""

        def leaf(slot: int) -> int:
            return min(max(self.members_below(slot) - self.first, 0), self.leaves)

        return joined((leaf(start), leaf(stop)) for start, stop in slots)

    def reaches(self, slots: Spans) -> bool:
        """Whether whoever holds these slots gets the result."""
        below = self.members_below
        return not self.members or any(below(stop) > below(start) for start, stop in slots)


@cache
def _result_dtype(name: str, op: Op) -> np.dtype[np.generic]:
    dtype = arithmetic.DTYPES[name]
    return arithmetic.result_dtype(dtype, op) if op in arithmetic.OPS else dtype


def label(name: Name) -> str:
    group, key = name
    return f"{group}/{key}" if group else key


def describe_kind(tensor: TensorKind) -> str:
    return "a CUDA tensor" if tensor == "cuda" else "a tensor" if tensor else "an array"


def runs(numbers: Iterable[int]) -> Spans:
    """A set of numbers as rising half-open runs."""
    return joined((number, number + 1) for number in set(numbers))


def spell(numbers: Iterable[int]) -> str:
    """A set of numbers for a message: `0-3, 7`."""
    return ", ".join(f"{a}-{b - 1}" if b > a + 1 else str(a) for a, b in runs(numbers))
