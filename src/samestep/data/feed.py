"""What a worker reads: the ids and records of its slots, worked out ahead of the steps."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.order import Order
from samestep.core.order_shuffle import Ids
from samestep.core.tree import cut
from samestep.data.manifest import Manifest, holding
from samestep.data.reader import Reader


class Feed:
    def __init__(self, manifest: Manifest, order: Order) -> None:
        self._manifest, self._order = manifest, order
        self._reader = Reader(manifest)
        self._names = np.array([source.name for source in manifest.sources])
        self._held, self._slots, self._first, self._size = range(0), 0, 0, 0
        self._rows = np.empty((0, 0), np.int64)

    def expect(self, step: int, held: range, slots: int) -> None:
        """Say which slots this rank holds at `step`. A hint: it never changes an answer."""
        if (held, slots) != (self._held, self._slots) or not (
            0 <= step - self._first < len(self._rows)
        ):
            self._held, self._slots, self._first = held, slots, step
            self._size = self._order.size(step)
            steps = max(1, 16384 * slots // max(1, self._size * len(held)))
            self._rows = self._order.ahead(step, steps, held, slots)

    def ids(self, step: int, slot: int, slots: int) -> Ids:
        if slots != self._slots or slot not in self._held:
            return self._order.slot_ids(step, slot, slots)
        self.expect(step, self._held, slots)
        columns, first = cut(self._size, slots, slot), cut(self._size, slots, self._held[0]).start
        return self._rows[step - self._first, columns.start - first : columns.stop - first].copy()

    def records(self, step: int, slot: int, slots: int) -> Sequence[Any]:
        return self._reader.read(self.ids(step, slot, slots))

    def sources(self, step: int, slot: int, slots: int) -> NDArray[np.str_]:
        """The name of each record's source."""
        return self._names[holding(self._manifest.first_ids, self.ids(step, slot, slots))]

    def offset(self, record_id: int) -> int | None:
        """The record's byte offset in the file that `Manifest.place` names, if it has one."""
        return self._reader.offset(record_id)

    def close(self) -> None:
        pass
