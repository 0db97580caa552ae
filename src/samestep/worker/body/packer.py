"""Copying one worker's small contributions into packs, and taking their results out.

Keys go in as they come. A pack ends when it is full, when another slot contributes, or when the
rank is about to wait. So ranks that run the same code make the same packs without exchanging
messages, and a rank that waits has sent all its keys.
"""

from collections import deque
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.reduce import arithmetic, packing
from samestep.core.reduce.packing import Field, Kind, Pack, Series
from samestep.core.reduce.spec import Name, TensorKind
from samestep.transport.memory import Bytes, Pool

_PACK_BYTES = 4 << 20  # With this limit, one pack is being summed while the next is filled.
_MAX_REMEMBERED = 1024

# The size that each pack had last time, by its first key. It is a guess of how much to allocate,
# and a wrong guess only costs a copy.
_sizes: dict[str, int] = {}


class _Open:
    def __init__(self, data: Bytes, dtype: np.dtype[Any]) -> None:
        self.fields: list[Field] = []
        self.data, self.values, self.used = data, data.view(dtype), 0

    def move_to(self, data: Bytes) -> None:
        values = data.view(self.values.dtype)
        values[: self.used] = self.values[: self.used]
        self.data, self.values = data, values


class Packer:
    def __init__(self, pool: Pool) -> None:
        self.ended: deque[tuple[int, Pack, Bytes]] = deque()  # With their slots, to be sent.
        self._pool = pool
        self._slot = -1
        self._open: dict[Kind, _Open] = {}
        self._last: dict[tuple[int, Series], Pack] = {}  # The latest pack of each slot and series.

    def add(self, slot: int, kind: Kind, field: Field, array: NDArray[Any]) -> None:
        if slot != self._slot:
            self.end_all()
            self._slot = slot
        pack, length = self._open.get(kind), packing.padded(array.size)
        if pack is None or pack.used + length > len(pack.values):
            pack = self._with_room(kind, field[0], length, array.dtype)
        arithmetic.copy(pack.values[pack.used : pack.used + array.size], array.ravel())
        pack.fields.append(field)
        pack.used += length

    def end_all(self) -> None:
        for kind in sorted(self._open):
            self._end(kind)

    def _with_room(self, kind: Kind, key: str, length: int, dtype: np.dtype[Any]) -> _Open:
        """The open pack of this kind, grown or begun anew so that `length` more values fit.

        Where packs end must not depend on `_sizes`, since a new worker has none and must agree.
        """
        if pack := self._open.get(kind):
            if (pack.used + length) * dtype.itemsize <= _PACK_BYTES:
                pack.move_to(self._pool.allocate(_PACK_BYTES))
                return pack
            self._end(kind)
        size = max(_sizes.get(key, 0), length * dtype.itemsize)
        pack = self._open[kind] = _Open(self._pool.allocate(size), dtype)
        return pack

    def _end(self, kind: Kind) -> None:
        ended, slot = self._open.pop(kind), self._slot
        pack = packing.following(self._last.get((slot, kind[0])), kind, tuple(ended.fields))
        self._last[slot, pack.series] = pack
        if len(_sizes) == _MAX_REMEMBERED:
            _sizes.clear()
        size = _sizes[ended.fields[0][0]] = ended.used * ended.values.itemsize
        if size < len(ended.data):
            ended.move_to(self._pool.allocate(size))
        self.ended.append((slot, pack, ended.data))


def unpack(pack: Pack, data: Bytes) -> dict[Name, tuple[NDArray[Any], TensorKind]]:
    """A view of each key's result, and whether it is to be a tensor."""
    values = data.view(pack.spec.result_dtype)
    return {
        name: (values[start:stop].reshape(spec.shape), spec.tensor)
        for name, (spec, start, stop) in pack.places.items()
    }
