"""Measures one machine's share of a step's sums, by which the leader tells an odd step."""

from collections.abc import Callable
from functools import partial
from typing import Any

from numpy.typing import NDArray

from samestep.core.reduce import packing, tree
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.magnitude import rough_squares
from samestep.core.reduce.spec import Spec
from samestep.protocol.layout import MachineLayout
from samestep.protocol.ports import MemberPort

# By an element's size. To measure fewer bytes takes no longer than waking a thread.
_THREAD_BYTES = {2: 256 << 10, 4: 4 << 20, 8: 4 << 20}


class Gauge:
    """`on_ready` is called when a thread has measured the last of what it has been given."""

    def __init__(self, port: MemberPort, layout: MachineLayout, on_ready: Callable[[], None]):
        self.is_on = False
        self.squares: dict[str, float] = {}  # See `Report`.
        self._port, self._layout = port, layout
        self._on_ready: Callable[[], None] | None = on_ready
        self._running = 0

    @property
    def is_ready(self) -> bool:
        return not self._running

    def close(self) -> None:
        self._on_ready = None

    def add_result(self, spec: Spec, data: Bytes, listing: bytes) -> None:
        """Each machine takes a stretch of a result that all have. A group's goes to one of them."""
        layout = self._layout
        if not self.is_on or spec.op not in ("sum", "mean") or "float" not in spec.dtype:
            return
        if spec.members and layout.place_of(spec.members[0][0]) != layout.place:
            return
        values = data.view(spec.result_dtype)
        shares, index = (1, 0) if spec.members else (len(layout.seats), layout.place)
        own = tree.cut(len(values), shares, index)
        values = values[own.start : own.stop]
        if listing:
            values = values[packing.described(listing).is_filled[own.start : own.stop]]
        self.add(spec.dtype, values)

    def add(self, dtype: str, values: NDArray[Any]) -> None:
        if not self.is_on:
            return
        if values.nbytes < _THREAD_BYTES[values.itemsize]:
            self.squares[dtype] = self.squares.get(dtype, 0.0) + rough_squares(values)
        else:
            self._running += 1
            self._port.compute(partial(rough_squares, values), partial(self._measured, dtype))

    def _measured(self, dtype: str, squares: float) -> None:
        self.squares[dtype] = self.squares.get(dtype, 0.0) + squares
        self._running -= 1
        if self.is_ready and self._on_ready:
            self._on_ready()
