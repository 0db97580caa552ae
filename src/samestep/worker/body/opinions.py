"""Digests of what a run gives for each audited slot. See `Opinion`."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.entries import Opinion, digest_of
from samestep.core.reduce import arithmetic
from samestep.core.reduce.spec import Name
from samestep.core.reduce.tree import Spans

_MOST_STAGES = 8
_NAME_BITS = 24  # The rest of 64 count up to a TiB.


class _Given:
    """What one slot has contributed so far, in any order."""

    def __init__(self) -> None:
        self.stages: dict[int, int] = {}
        self.size = self.names = self.values = 0

    def end_stage(self) -> None:
        if len(self.stages) == _MOST_STAGES:
            self.stages.popitem()
        self.stages[self.size << _NAME_BITS | self.names % 2**_NAME_BITS] = self.values % 2**64


class Opinions:
    def __init__(self, slots: Spans) -> None:
        self._slots = {slot: _Given() for span in slots for slot in range(*span)}

    def __contains__(self, slot: int) -> bool:
        return slot in self._slots

    def add(self, slot: int, name: Name, array: NDArray[Any]) -> None:
        """The library's notes are left out, since they may depend on the placement."""
        if not (name[1] and array.size):
            return
        values = array.ravel()
        checksum, has_nan = arithmetic.scan(values.view(np.uint8), values.dtype)
        if has_nan:  # No sum keeps the bits of a NaN.
            values = values.copy()
            with np.errstate(all="ignore"):
                values[np.isnan(values)] = np.nan
            checksum = arithmetic.checksum(values.view(np.uint8))
        given = self._slots[slot]
        given.size += values.nbytes
        given.names += digest_of(name)
        given.values += digest_of((name, checksum))

    def end_stage(self) -> None:
        for given in self._slots.values():
            if given.size:
                given.end_stage()

    def finish(self, *, is_own: bool) -> list[Opinion]:
        self.end_stage()
        return [Opinion(slot, is_own, x.stages) for slot, x in self._slots.items() if x.size]
