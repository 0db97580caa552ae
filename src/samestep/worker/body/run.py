"""One run of the body on one rank: what it sends, and the results that it has been given.

The body may call from several threads, and they take turns: copies and sums release the GIL. One
that waits for a result gives its turn up, since other ranks may need what the rest contribute.
"""

import math
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samestep.core.entries import Opinion
from samestep.core.errors import UsageError
from samestep.core.messages.agents import Findings
from samestep.core.messages.audits import Report
from samestep.core.messages.shards import Room, RoomWanted, ToHolder
from samestep.core.messages.workers import (
    Committed,
    Contribution,
    Done,
    Go,
    Result,
    SlotClaim,
    Slots,
    Waiting,
)
from samestep.core.reduce import packing
from samestep.core.reduce.arithmetic import DTYPES
from samestep.core.reduce.pack_comparison import PackComparison
from samestep.core.reduce.packing import SMALL_BYTES
from samestep.core.reduce.spec import Name, Op, Spec, TensorKind, label
from samestep.core.reduce.tree import Span
from samestep.core.reduce.work import Work
from samestep.core.shards.specs import GROUP as SHARDED
from samestep.state.tensors import (
    aligned_empty,
    as_array,
    is_masked,
    read_only_copy,
    tensor_copy,
    tensor_kind,
    view_of,
)
from samestep.transport import memory
from samestep.transport.memory import Bytes
from samestep.worker.body import threads
from samestep.worker.body.crossing import Crossing, DeviceSubtrees, crosses
from samestep.worker.body.grants import Grants
from samestep.worker.body.holding import Holding
from samestep.worker.body.opinions import Opinions
from samestep.worker.body.packer import unpack
from samestep.worker.body.rows import Rows
from samestep.worker.body.sorter import Sorter
from samestep.worker.body.subtrees import PartialSum, Subtrees
from samestep.worker.session import Abandoned, Session

MAX_BYTES = 64 << 30
MAX_KEY_LENGTH = 1000
# The limit for one step. The leader must merge all the keys between two heartbeats.
MAX_KEYS = 100_000
_LOOK_S = 0.01  # How often a thread that waits sends what other threads have contributed.
_NO_NEWS = Report()
_DTYPE_NAMES = {dtype: name for name, dtype in DTYPES.items()}


class _Sum(NamedTuple):
    spec: Spec
    parts: Subtrees | DeviceSubtrees | Rows


def dtype_name(name: Name, array: NDArray[Any]) -> str:
    dtype = _DTYPE_NAMES.get(array.dtype)
    if dtype is None:
        raise UsageError(
            f"key {label(name)!r} has dtype {array.dtype}; use one of {', '.join(DTYPES)}"
        )
    return dtype


def _owes_nothing() -> tuple[None, int]:
    return None, 0


class BodyRun:
    def __init__(self, session: Session, go: Go) -> None:
        self.assignment = go.assignment
        self.held = Holding(go)
        self.open = True
        self.read_s = 0.0
        self.rounds_pieces = False  # See `Sharding`.
        self.before_slot: Callable[[], None] | None = None
        self.before_wait: Callable[[], None] | None = None  # For other ranks. It has no lock.
        self.grants = Grants(self._ask_for_room, self._await_room)
        self.owed: Callable[[], tuple[int | None, int]] = _owes_nothing  # See `RoomWanted`.
        self.work = Work() if go.assignment.hashes else None  # What slot 0 contributes.
        self.opinions = Opinions(go.assignment.duty.hashed if go.assignment.duty else ())
        self.repeated: list[Opinion] = []  # On other machines' slots.
        self.is_flagged = False  # See `Report`.
        self.handed_over: tuple[str, ...] = ()  # Likewise.
        self.is_by_step = False  # Likewise.
        self.errors: dict[int, str] = {}  # Likewise.
        self._session, self._number = session, go.run
        self._lock = threading.RLock()
        self._threads, self._news = threads.Threads(), threading.Condition(self._lock)
        self._awaited: list[Name] = []  # By the threads that have given up their turn.
        self._announced: Waiting | None = None  # The agent knows of one wait at a time.
        self._listening = False  # Whether one of those threads watches the link.
        self._abandoned = self._more_results = False
        self._courier_waited_s = 0.0  # For room.
        self._sorter = Sorter(go.assignment.step, session.pool)
        self._crossing = Crossing(session.pool)
        self._comparison = PackComparison()  # Between the slots of this worker.
        # A key has several only if this worker's slots disagree on its shape, dtype or operation.
        self._sums: dict[Name, list[_Sum]] = {}
        # The packs and packed keys since the last wait. Their sums may be waiting for a slot that
        # packed its keys differently.
        self._unmatched: set[Name] = set()
        # For each key, the slots that have contributed to it.
        self._given: defaultdict[Name, set[int]] = defaultdict(set)
        self._agreements = 0  # How many of those keys are the library's own, for broadcasts.
        self._buffers: dict[tuple[int, int], Bytes] = {}  # By address and size.
        # Each result, and whether the program gets it as a tensor.
        self._results: dict[Name, tuple[NDArray[Any], TensorKind]] = {}
        self._alone: dict[Name, Bytes] = {}  # The memory of each that was not in a pack.
        packing.enter_step(go.assignment.step)

    def has_slot(self, index: int) -> bool:
        """Whether this rank has a slot at `index`. With `balance`, it asks for more to find out."""
        while index >= len(self.held.slots) and not self.held.complete:
            if self.held.lingers and self.before_wait:
                self.before_wait()
            self._claim(settle=False)
        if index < len(self.held.slots) and self.before_slot:
            self.before_slot()
        return index < len(self.held.slots)

    def take_messages(self) -> None:
        """Call between two slots. Serves requests for the state, and may raise `Abandoned`."""
        with self._lock:
            self.check_open()
            while self._session.has_message():
                self._receive()

    def expect_room(self, sizes: Iterable[int], ahead: int) -> None:
        """See `Grants.expect`."""
        with self._lock:
            self.grants.expect(sizes, ahead)

    def take_room(self, size: int) -> Bytes:
        """Memory for a leaf of a `Sharded`. It may have to wait until earlier slots have left."""
        with self._lock:
            self.check_open()
            return self.grants.allocate(size)

    @contextmanager
    def awaiting_courier(self) -> Iterator[None]:
        """While that thread in turn waits for room, this worker is not computing."""
        began, before = time.perf_counter(), self._courier_waited_s
        yield
        self._session.waited_s += min(self._courier_waited_s - before, time.perf_counter() - began)

    def all_slots(self) -> Sequence[int]:
        """All of this rank's slots. With `balance`, it takes the rest of its share and no more."""
        if not self.held.complete:
            self._claim(settle=True)
        return self.held.slots

    def buffer(self, shape: tuple[int, ...], dtype: np.dtype[Any]) -> NDArray[Any]:
        with self._lock:
            size = math.prod(shape) * dtype.itemsize
            if size > MAX_BYTES or (shape and min(shape) < 0):
                raise UsageError(
                    f"a buffer holds 0 to {MAX_BYTES} bytes, so shape {shape} is refused"
                )
            if size < SMALL_BYTES:  # It will be copied into a pack.
                return aligned_empty(shape, dtype)
            raw = self._session.pool.allocate(size, exposed=True)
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
    ) -> None:
        """Adds a slot's value to a reduction.

        `members` has the group's slots as ranges, and is empty if the group is all slots. `leaves`
        are the slots that contribute, numbered from 0 within the group.
        """
        with self._lock:
            self.check_open()
            self._threads.note_call()
            given = self._given[name]
            self._agreements += op == "agree" and not given
            if len(self._given) - min(self._agreements, MAX_KEYS) > MAX_KEYS:
                raise UsageError(
                    f"a step may have at most {MAX_KEYS:,} keys; join small ones into arrays"
                )
            if slot in given:
                raise UsageError(f"slot {slot} contributed key {label(name)!r} twice in one step")
            if op != "sum" and is_masked(value):
                raise UsageError(
                    f"key {label(name)!r} has masked elements, which only a sum can leave out; "
                    "pass its `filled(value)`"
                )
            array = view_of(value)
            dtype, size = dtype_name(name, array), array.nbytes
            if size * (len(leaves) if op == "gather" else 1) > MAX_BYTES:
                raise UsageError(f"key {label(name)!r} is over the limit of {MAX_BYTES} bytes")
            given.add(slot)
            tensor = array is not value and tensor_kind(value)
            if tensor == "cuda":
                self._crossing.places[name] = value.device
                array = array if crosses(tensor, size) else as_array(array)
            if self.work is not None and not slot:
                self.work.add(name, as_array(array).ravel().view(np.uint8))
            if slot in self.opinions:
                self.opinions.add(slot, name, as_array(array))
            if packing.is_small(op, size):
                series, field = (name[0], members, len(leaves)), (name[1], array.shape, tensor)
                self._sorter.add(slot, (series, op, dtype), field, array)
                if self._sorter.ended:
                    self._send_packs()
                    self._session.flush()
                return
            spec = Spec(*name, op, dtype, array.shape, tensor, members, leaves.start, len(leaves))
            spec, parts = self._sum(spec)
            parts.add(spec.members_below(slot) - leaves.start, array, self._frozen(array))
            self._crossing.pass_on()
            self._session.flush()  # Others may be waiting for it.
            if tensor == "cuda":
                self.take_results()

    def add_leaf(
        self, spec: Spec, slot: int, values: NDArray[Any] | None, own: Bytes | None = None
    ) -> None:
        """Like `contribute`, for a `Sharded`. No values are zeros. It takes over `own` memory."""
        with self._lock:
            self.check_open()
            self._threads.note_call()
            parts = self._sum(spec).parts
            assert isinstance(parts, Subtrees)
            if values is not None and self.work is not None and not slot:
                self.work.add(spec.name, values.view(np.uint8))
            if values is not None and slot in self.opinions:
                self.opinions.add(slot, spec.name, values)
            if values is None:
                parts.skip(slot)
            elif own is None:
                parts.add(slot, values, None)
            else:
                parts.take(slot, own)
            self._session.flush()

    def draft(self, slot: int, key: str, length: int) -> PartialSum | None:
        """Begins a slot's float32 vector for a sum over all slots, which `finish_draft` ends.

        None if the vector must be given whole to `contribute`: to be hashed or packed, or because
        the program has turned on flush-to-zero, which must not reach a sum.
        """
        with self._lock:
            self.check_open()
            flushes = not sys.float_info.min / 2
            hashed = (self.work is not None and not slot) or slot in self.opinions
            if hashed or flushes or not SMALL_BYTES <= 4 * length <= MAX_BYTES:
                return None
            self._given["", key].add(slot)
            spec = Spec("", key, "sum", "float32", (length,), False, (), 0, self.assignment.slots)
            parts = self._sum(spec).parts
            assert isinstance(parts, Subtrees)
            return parts.draft(slot)

    def finish_draft(self, draft: PartialSum) -> None:
        with self._lock:
            self.check_open()
            draft.finish()
            self._session.flush()

    def wait_for(self, name: Name) -> None:
        if self.before_wait:
            self.before_wait()
        with self._lock:
            self.check_open()
            self.opinions.end_stage()
            self._session.shifts.note_wait()
            while self._more_results and name not in self._results:
                self._receive()
            if name not in self._results and threads.others():
                self._wait_among_threads(name)
            if name not in self._results:
                self._send_all(name)
            if name not in self._results:
                self._session.queue(Waiting(self._number, name))
            while name not in self._results:
                self._receive()

    def take_results(self) -> None:
        """Takes those that have arrived, so that they cross to the device while it computes."""
        while self._session.has_result():
            self._receive()

    def end_packs(self) -> None:
        self._sorter.end_all()
        self._send_packs()

    def result(self, name: Name, *, lent: bool = False) -> Any:
        """A result as the program's own, which keeps its values.

        With `lent`, an array stays in the agent's memory, which a later step reuses. The library
        may read that, but must not let the program have it: a forked child could not keep it.
        """
        array, tensor = self._results[name]
        if tensor == "cuda":
            with self._lock:
                return self._crossing.take(name, array)
        if tensor:
            return tensor_copy(array)
        if lent:
            return array
        if name in self._alone and (own := memory.held(self._alone[name])) is not None:
            return own.view(array.dtype).reshape(array.shape)
        return read_only_copy(array) if array.shape else array[()]

    def finish(self, findings: Findings, busy_s: float) -> None:
        """Says that the body has returned, and waits for the commit."""
        with self._lock:
            self.check_open()
            self.open = False
            self.end_packs()
            self._give_up(self._sums)
            while self._crossing.leaving:
                self._cross()
            self._sums.clear()
            self._buffers.clear()
            read_us, compute_us = round(self.read_s * 1e6), round((busy_s - self.read_s) * 1e6)
            opinions = (*self.opinions.finish(is_own=True), *self.repeated)
            found = Report(
                opinions, self.is_flagged, {}, self.handed_over, self.is_by_step, self.errors
            )
            report = found if found != _NO_NEWS else None
            self._session.queue(Done(self._number, findings, read_us, compute_us, report))
            while not isinstance(self._receive(), Committed):
                pass

    def release(self) -> None:
        """Drops the run's memory, since the program may keep its `Step` for a long time."""
        self.open, self.owed = False, _owes_nothing
        self.before_slot = self.before_wait = None
        self.expect_room((), 0)
        self._sums, self._buffers, self._results, self._alone = {}, {}, {}, {}
        self._sorter = Sorter(self.assignment.step, self._session.pool)
        self._crossing.close()

    def _send_all(self, *awaited: Name) -> None:
        """Sends all that is held back, for the sake of a thread that waits."""
        self.end_packs()
        self._give_up([*awaited, *self._unmatched])
        while self._crossing.leaving and awaited[0] not in self._results:
            self._cross()

    def _wait_among_threads(self, name: Name) -> None:
        self._awaited.append(name)
        try:
            while name not in self._results:
                self.check_open()
                if self._listening:
                    self._news.wait()
                else:
                    self._listen(name)
        finally:
            self._awaited.remove(name)

    def _listen(self, name: Name) -> None:
        """Takes the results that come within a moment, for all the threads that wait."""
        session, self._listening = self._session, True
        try:
            self._send_all(name, *self._awaited)
            told = self._announced
            if told is None or told.name in self._results:
                self._announce(Waiting(self._number, name, True, self._threads.may_contribute()))
            elif not told.may_contribute and self._threads.may_contribute():
                # Only once in a wait, since the agent takes every message for progress.
                self._announce(Waiting(self._number, told.name, True, True))
            session.flush()
            if name not in self._results and not session.has_message():
                self._lock.release()
                try:
                    session.await_message(_LOOK_S)
                finally:
                    self._lock.acquire()
            while name not in self._results and self.open and session.has_message():
                self._receive()
        finally:
            self._listening = False
            self._news.notify_all()

    def _announce(self, waiting: Waiting) -> None:
        self._announced = waiting
        self._session.queue(waiting)

    def _cross(self) -> None:
        """Waits for one vector to come from the device, and takes the results that have arrived."""
        self._session.flush()
        self._crossing.pass_on(wait=True)
        self._session.flush()
        self.take_results()

    def _claim(self, *, settle: bool) -> None:
        with self._lock:
            if self.held.complete:
                return  # Another thread has had the last answer meanwhile.
            self.check_open()
            if lingers := self.held.lingers and not settle:
                self.end_packs()
                self._give_up([*self._unmatched])
                while self._crossing.leaving:
                    self._cross()
            self._session.queue(SlotClaim(self._number, settle, lingers))
            while not (isinstance(more := self._receive(), Slots) and more.run == self._number):
                pass
            self.held.add(more)
            self._announced = None  # Lingering has taken its place.
            for variants in self._sums.values():
                for spec, parts in variants:
                    parts.expect(spec.leaves_of(more.spans))

    def _send_packs(self) -> None:
        while self._sorter.ended:
            slot, pack, data = self._sorter.ended.popleft()
            leaf = pack.spec.members_below(slot)
            if self._comparison.is_apart(pack.series, pack.number):
                # This worker's slots made different packs, so add their keys one by one.
                values = data.view(DTYPES[pack.spec.dtype])
                for spec, start, stop in pack.places.values():
                    self._sum(spec).parts.add(leaf, values[start:stop], None)
                self._unmatched.update(pack.places)
                continue
            self._unmatched.add(pack.spec.name)
            parts = self._sum(pack.spec, pack.listing).parts
            assert isinstance(parts, Subtrees)
            parts.take(leaf, data)
            if not self._comparison.matches(pack.series, pack.number, pack.spec):
                self._comparison.set_apart(pack.series, pack.number)
                # Send both versions of the pack, so that the agent sees the difference and also
                # sums key by key.
                self._give_up([*self._unmatched])

    def _sum(self, spec: Spec, listing: bytes = b"") -> _Sum:
        variants = self._sums.setdefault(spec.name, [])
        for known in variants:  # Hashing a spec would take a pass over its group's members.
            if known.spec == spec:
                return known
        own, send = spec.leaves_of(self.held.spans), self._sender(spec, listing)
        if crosses(spec.tensor, spec.leaf_bytes):
            variants.append(_Sum(spec, DeviceSubtrees(spec, own, self._crossing, send)))
        elif spec.piece is not None:
            parts = Subtrees(spec, own, self.grants, send, rounds=self.rounds_pieces)
            variants.append(_Sum(spec, parts))
        else:
            joiner = Rows if spec.copies and spec.leaf_bytes < SMALL_BYTES else Subtrees
            variants.append(_Sum(spec, joiner(spec, own, self._session.pool, send)))
        return variants[-1]

    def _sender(self, spec: Spec, listing: bytes) -> Callable[[Span, Bytes], None]:
        session, number = self._session, self._number

        def send(span: Span, data: Bytes) -> None:
            session.queue(Contribution(number, spec, span, listing), data)

        return send

    def _give_up(self, names: Iterable[Name]) -> None:
        """Sends these keys' partial sums as they are, without waiting for the missing slots."""
        for name in names:
            for _, parts in self._sums.get(name, ()):
                parts.give_up()
        self._unmatched.clear()

    def _frozen(self, array: NDArray[Any]) -> Bytes | None:
        """If the array is a large one from `buffer`, seals its memory so that it needs no copy."""
        if not self._buffers or not array.flags.c_contiguous:
            return None
        raw = self._buffers.pop((array.ctypes.data, array.nbytes), None)
        return None if raw is None else memory.sealed(raw)

    def _ask_for_room(self, sizes: tuple[int, ...]) -> None:
        """A worker that owes its state gives that only between slots, and so must not be held."""
        slot, needs = self.owed()
        slot = None if self._session.owes_state else slot
        self._session.tell(RoomWanted(self._number, slot, sizes, self.grants.held, needs))

    def _await_room(self) -> None:
        with self._lock:
            if self._session.owes_state:
                self._ask_for_room(())
            began = time.perf_counter()
            self._receive(in_slot=True)
            if threads.is_ours(threading.current_thread()):
                self._courier_waited_s += time.perf_counter() - began
            else:
                self._session.waited_s += time.perf_counter() - began

    def _receive(self, *, in_slot: bool = False) -> object:
        session = self._session
        try:
            message, data = session.receive_in_slot() if in_slot else session.receive_in_run()
        except Abandoned:
            self._abandoned = True
            raise
        if isinstance(message, Result) and data is not None:
            self._more_results = message.more
            self._unpack(message, data)
        elif isinstance(message, Room):
            if message.run == self._number and data is not None:
                self.grants.received(data)
        elif isinstance(message, ToHolder):
            if self._session.serve_piece is None:
                raise UsageError("only some ranks have a `Sharded`")
            self._session.serve_piece(message, data)
        return message

    def _unpack(self, result: Result, data: Bytes) -> None:
        """Stores a result. A pack is unpacked right away, since the rank is waiting anyway."""
        spec = result.spec
        if spec.packed:
            self._results |= unpack(packing.described(result.listing), data)
            return
        array = data.view(spec.result_dtype).reshape(spec.result_shape)
        self._alone[spec.name], self._results[spec.name] = data, (array, spec.tensor)
        if crosses(spec.tensor, len(data)):
            self._crossing.fetch(spec, data)
        # A small key comes alone only if the ranks' packs differed.
        if packing.is_small(spec.op, spec.leaf_bytes) and spec.group != SHARDED:
            self._sorter.sort_from_next_step()

    def check_open(self) -> None:
        if self._abandoned:  # The program caught `Abandoned`, so raise it again.
            raise Abandoned
        if not self.open:
            raise UsageError(
                f"step {self.assignment.step} is over. Contribute and read results inside the "
                "step function, and return what the loop needs"
            )
