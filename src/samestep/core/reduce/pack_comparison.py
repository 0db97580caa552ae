"""Finds the pack at which contributors to a series stop making the same packs.

Packs can be summed whole only if they hold the same keys in the same order. From the first pack
that differs, the rest of its series is summed key by key. A worker compares the packs of its own
slots in this way, and an agent compares those of its workers and of other machines.
"""

import math

from samestep.core.reduce.packing import Series


class PackComparison:
    """The comparison for one run of a step. A pack is known by its series and its number in it."""

    def __init__(self) -> None:
        self._first_seen: dict[tuple[Series, int], object] = {}
        self._apart_from: dict[Series, int] = {}

    def matches(self, series: Series, number: int, contents: object) -> bool:
        """Whether `contents` equals what was first given for this pack. The first always does."""
        return self._first_seen.setdefault((series, number), contents) == contents

    def set_apart(self, series: Series, number: int) -> None:
        """Records that this pack, and all later ones of its series, are summed key by key."""
        self._apart_from[series] = number

    def is_apart(self, series: Series, number: int) -> bool:
        return number >= self._apart_from.get(series, math.inf)
