"""The order in which small keys are packed: that of the calls, or by name if ranks differ in it.

Packs that differ are summed key by key, which is about ten times slower. Every worker sees when
that has happened, since it gets the result of a small key alone. In the following steps they all
hold each slot's small keys back until its packs would end, and then pack them by name. That costs a
copy, and the sum no longer overlaps the compute, so it is not done from the start.

A new worker does not know that the others sort. That only makes one more step slow.
"""

from collections import Counter
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.reduce import arithmetic, packing
from samestep.core.reduce.packing import Field, Kind
from samestep.transport.memory import Bytes, Pool
from samestep.worker.body.packer import Packer

_RETRY_STEPS = 1000  # At each multiple of this, all workers try the order of the calls again.
# A slot gets a new turn when it contributes after another slot has. More turns than this make packs
# too small, so then keys are sorted too.
_MANY_TURNS = 16
_BLOCK_BYTES = 2 * packing.SMALL_BYTES
_HELD_BYTES = 256 << 20  # The most that is held back for slots that may have another turn.
_NO_MEMORY: Bytes = np.empty(0, np.uint8)


class _SeenSoFar:
    """What the program has been seen to do in earlier runs of its body."""

    sorts_until = 0  # Keys are sorted in the steps before this one.
    slots_take_turns = False


class Sorter:
    def __init__(self, step: int, pool: Pool, *, sorts: bool = False) -> None:
        self._step, self._pool, self._packer = step, pool, Packer(pool)
        self.ended = self._packer.ended
        self._sorts = sorts or step < _SeenSoFar.sorts_until
        self._most_bytes = _HELD_BYTES if _SeenSoFar.slots_take_turns else 0
        self._slot = -1
        self._turns: Counter[int] = Counter()  # By slot, since the last wait.
        self._held: dict[int, list[tuple[Field, Kind, NDArray[Any]]]] = {}  # By slot.
        self._held_bytes = 0
        # Where the next held key is copied to. It comes from the pool, to avoid page faults.
        self._free = _NO_MEMORY

    def add(self, slot: int, kind: Kind, field: Field, array: NDArray[Any]) -> None:
        if slot != self._slot:
            self._turn_to(slot)
        if not self._sorts:
            self._packer.add(slot, kind, field, array)
            return
        size = packing.padded(array.nbytes)
        if size > len(self._free):
            self._free = self._pool.allocate(_BLOCK_BYTES)
        copy, self._free = np.ndarray(array.size, array.dtype, self._free), self._free[size:]
        arithmetic.copy(copy, array.ravel())
        self._held.setdefault(slot, []).append((field, kind, copy))
        self._held_bytes += size

    def end_all(self) -> None:
        self._pack_held()
        self._packer.end_all()
        self._slot = -1
        self._turns.clear()

    def sort_from_next_step(self) -> None:
        _SeenSoFar.sorts_until = ((self._step + 1) // _RETRY_STEPS + 1) * _RETRY_STEPS

    def _turn_to(self, slot: int) -> None:
        self._slot = slot
        self._turns[slot] += 1
        _SeenSoFar.slots_take_turns |= self._turns[slot] > 1
        if self._turns[slot] > _MANY_TURNS:
            self.sort_from_next_step()
        if self._held_bytes > self._most_bytes:
            self._pack_held()

    def _pack_held(self) -> None:
        for slot in sorted(self._held):
            for field, kind, copy in sorted(self._held.pop(slot), key=lambda each: each[0][0]):
                self._packer.add(slot, kind, field, copy)
        self._held_bytes, self._free = 0, _NO_MEMORY
