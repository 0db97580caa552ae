"""One run of the body on one rank: what it sends, and the results that it has been given."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core import packing
from samestep.core.arithmetic import DTYPES
from samestep.core.errors import UsageError
from samestep.core.orders import Committed, Contribution, Done, Go, Result, Waiting
from samestep.core.spec import Name, Op, Spec, label
from samestep.core.tree import Span, cut
from samestep.transport import memory
from samestep.transport.memory import Bytes
from samestep.worker.session import Abandoned, Session
from samestep.worker.subtrees import Subtrees
from samestep.worker.tensors import as_array, is_tensor, tensor_copy

MAX_BYTES = 64 << 30
MAX_KEY_LENGTH = 1000
_FLUSH_BYTES = 512 << 10  # Smaller contributions wait for company, or until the rank blocks.
_OWN_COPY_BYTES = 16 << 10  # Keeping such a result must not keep the whole of its pack.
_DTYPE_NAMES = {dtype: name for name, dtype in DTYPES.items()}


def dtype_name(name: Name, array: NDArray[Any]) -> str:
    dtype = _DTYPE_NAMES.get(array.dtype)
    if dtype is None:
        raise UsageError(
            f"key {label(name)!r} has dtype {array.dtype}; use one of {', '.join(DTYPES)}"
        )
    return dtype


class Run:
    def __init__(self, session: Session, go: Go) -> None:
        self.assignment = assignment = go.assignment
        self.held = cut(assignment.slots, assignment.world_size, assignment.rank)
        self.open = True
        self.read_s = 0.0
        self._session, self._number = session, go.run
        self._abandoned = False
        self._unsent_bytes = 0
        self._packs: dict[Name, list[packing.Packed]] = {}
        self._sums: dict[Spec, Subtrees] = {}
        self._given: set[tuple[int, Name]] = set()
        self._buffers: dict[tuple[int, int], Bytes] = {}  # By address and size.
        self._results: dict[Name, tuple[Spec, Bytes]] = {}

    def buffer(self, shape: tuple[int, ...], dtype: np.dtype[Any]) -> NDArray[Any]:
        size = math.prod(shape) * dtype.itemsize
        if size > MAX_BYTES or min(shape, default=0) < 0:
            raise UsageError(f"a buffer holds 0 to {MAX_BYTES} bytes, so shape {shape} is refused")
        raw = self._session.pool.allocate(size)
        if memory.region_of(raw):
            self._buffers[raw.ctypes.data, size] = raw
        return raw.view(dtype).reshape(shape)

    def contribute(
        self,
        slot: int,
        name: Name,
        value: Any,
        op: Op,
        members: tuple[tuple[int, int], ...],
        leaves: range,
        fields: bytes = b"",
    ) -> None:
        """Queues the value of one of `leaves`, which count the group's slots from 0."""
        self._check_open()
        if (slot, name) in self._given:
            raise UsageError(f"slot {slot} contributed key {label(name)!r} twice in one step")
        array = as_array(value)
        dtype = dtype_name(name, array)
        if array.nbytes * (len(leaves) if op == "gather" else 1) > MAX_BYTES:
            raise UsageError(f"key {label(name)!r} is over the limit of {MAX_BYTES} bytes")
        self._given.add((slot, name))
        spec = Spec(
            *name, op, dtype, array.shape, is_tensor(value), members, leaves.start, len(leaves)
        )
        sums = self._sums.get(spec)
        if sums is None:
            session, number = self._session, self._number
            if fields:
                self._packs[name] = packing.contents(spec, fields)

            def send(span: Span, data: Bytes) -> None:
                session.queue(Contribution(number, spec, span, fields), data)

            sums = self._sums[spec] = Subtrees(spec, spec.leaves_of(self.held), session.pool, send)
        sums.add(spec.members_below(slot) - leaves.start, array, self._frozen(array))
        self._unsent_bytes += array.nbytes
        if self._unsent_bytes >= _FLUSH_BYTES:
            self.flush()

    def flush(self) -> None:
        self._unsent_bytes = 0
        self._session.flush()

    def wait_for(self, name: Name) -> None:
        self._check_open()
        if name not in self._results:
            for spec in self._sums if len(self.held) > 1 else ():
                if spec.name == name:
                    self._sums[spec].give_up()
            self._session.queue(Waiting(self._number, name))
        while name not in self._results:
            self._receive()

    def result(self, name: Name) -> Any:
        spec, data = self._results[name]
        array = data.view(spec.result_dtype).reshape(spec.result_shape)
        return tensor_copy(array) if spec.tensor else array[()] if not array.shape else array

    def finish(self, state: dict[str, int], sample: int, busy_s: float) -> None:
        """Says that the body has returned, and waits for the commit."""
        self._check_open()
        self.open = False
        for sums in self._sums.values():
            sums.give_up()
        self._sums.clear()
        self._buffers.clear()
        read_us, compute_us = round(self.read_s * 1e6), round((busy_s - self.read_s) * 1e6)
        self._session.queue(Done(self._number, state, sample, read_us, compute_us))
        while not isinstance(self._receive(), Committed):
            pass

    def release(self) -> None:
        """The program may keep a step, but that must not keep its memory."""
        self.open = False
        self._sums, self._buffers, self._results = {}, {}, {}

    def _frozen(self, array: NDArray[Any]) -> Bytes | None:
        if not self._buffers or not array.flags.c_contiguous:
            return None
        raw = self._buffers.pop((array.ctypes.data, array.nbytes), None)
        return None if raw is None else memory.sealed(raw)

    def _receive(self) -> object:
        try:
            message, data = self._session.receive_in_run()
        except Abandoned:
            self._abandoned = True
            raise
        if isinstance(message, Result) and data is not None:
            self._results[message.spec.name] = message.spec, data
            for spec, start, stop in self._packs.get(message.spec.name, ()):
                piece = data[start:stop]
                if stop - start < _OWN_COPY_BYTES:
                    piece = np.frombuffer(piece.tobytes(), np.uint8)
                self._results[spec.name] = spec, piece
        return message

    def _check_open(self) -> None:
        if self._abandoned:  # The program swallowed it.
            raise Abandoned
        if not self.open:
            raise UsageError(
                f"step {self.assignment.step} is over. Contribute and read results inside the "
                "body, and return what the loop needs"
            )
