"""Takes gradients from a device to the host's pinned memory, while the backward pass goes on."""

from collections.abc import Callable
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor

from samestep.core.reduce.packing import SMALL_BYTES
from samestep.state.tensors import as_array, as_dtype
from samestep.torch.sharded.courier import Courier
from samestep.transport.memory import Bytes, Pool
from samestep.worker.body.crossing import Crossing

Take = Callable[[NDArray[Any]], None]


class Ferry:
    """Small gradients wait for each other, since the device would be waited for to copy one.

    The courier waits for each copy and takes its values, and so limits how many are under way.
    """

    def __init__(self, pool: Pool) -> None:
        self._pool = pool
        self._waiting: dict[tuple[torch.dtype, torch.device], list[tuple[Tensor, Take]]] = {}
        self._crossings: list[Crossing] = []

    def add(self, vector: Tensor, take: Take, courier: Courier) -> None:
        """Nothing else refers to `vector`. `take` gets its values, and must not keep them."""
        kind, alone = (vector.dtype, vector.device), [(vector, take)]
        if vector.nbytes >= SMALL_BYTES:
            return self._send(alone, courier)
        load = self._waiting[kind] = self._waiting.get(kind, []) + alone
        if sum(each.nbytes for each, _ in load) >= SMALL_BYTES:
            self._send(self._waiting.pop(kind), courier)

    def flush(self, courier: Courier) -> None:
        while self._waiting:
            self._send(self._waiting.popitem()[1], courier)

    def close(self) -> None:
        """Call once the courier has ended. No memory is given back while a copy may reach it."""
        while self._crossings:
            self._crossings.pop().close()

    def _send(self, load: list[tuple[Tensor, Take]], courier: Courier) -> None:
        vector = torch.cat([each for each, _ in load]) if len(load) > 1 else load[0][0]
        takers, dtype = [(len(each), take) for each, take in load], as_dtype(vector.dtype)

        def unload(data: Bytes) -> None:
            values, start = data.view(dtype), 0
            for length, take in takers:
                take(values[start : (start := start + length)])

        if vector.nbytes < SMALL_BYTES:
            data = as_array(vector)
            courier.carry([lambda: unload(data)], data.nbytes)
        else:
            self._crossings.append(crossing := Crossing(self._pool))
            crossing.send(vector, unload)
            courier.carry([lambda: crossing.pass_on(wait=True)], vector.nbytes)
