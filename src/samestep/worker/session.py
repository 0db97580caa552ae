"""A worker's conversation with its agent. It all happens inside the program's own calls.

The agent's messages are read only while the program is blocked in the library. The state is then
sure to be that of the current step, so that is also when requests for a copy of it are served.
"""

import os
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from typing import Any, NoReturn, cast

import numpy as np
from msgspec.structs import replace

from samestep.core.errors import Exit, JobFailed
from samestep.core.listing import ALL
from samestep.core.messages.agents import Action, ExitOrder
from samestep.core.messages.barriers import Reached
from samestep.core.messages.evaluation import Answer, Grant
from samestep.core.messages.gathering import BlobId
from samestep.core.messages.meeting import Meet, Met
from samestep.core.messages.metrics import MetricRows
from samestep.core.messages.shards import DropRun, NewWeights, ToHolder
from samestep.core.messages.workers import (
    Began,
    CarriedBytes,
    Committed,
    Donate,
    Donation,
    Ending,
    Fill,
    Filled,
    FirstState,
    FirstWanted,
    FromWorker,
    Give,
    GiveDigests,
    GiveShare,
    Go,
    Lent,
    Result,
    ShareGiven,
    ToWorker,
    Unhurried,
)
from samestep.core.reduce.arithmetic import checksum
from samestep.state import safetensors_file
from samestep.state.state import State
from samestep.system.polling import SHORT_STEP_S
from samestep.transport import memory
from samestep.transport.array_lender import ArrayLender, Envelope
from samestep.transport.channel import Channel
from samestep.transport.memory import Bytes
from samestep.worker.compilers import allow_deep_graphs
from samestep.worker.leaving.quietly import exit_quietly
from samestep.worker.lending import Lending
from samestep.worker.seen import seen
from samestep.worker.shifts import Shifts
from samestep.worker.snapshot_memory import SnapshotMemory
from samestep.worker.start.own_job import start_own_job
from samestep.worker.start.program import Program

_BARRIER_PAUSES_S = [0.005 * 2**doubling for doubling in range(8)]
_MOST_EXITS = 10  # A program that has caught this many is trying again, and is not ending.


class Abandoned(BaseException):
    """Unwinds a run of the body whose slots have changed. Programs must let it pass."""


class Session:
    def __init__(self, descriptor: int, *, launched: bool) -> None:
        allow_deep_graphs()
        self.launched = launched  # False under plain `python`.
        self.pool = memory.Pool()
        self.snapshots = SnapshotMemory()
        self.shifts = Shifts()
        self.donated_step: int | None = None
        self.state: State | None = None
        self.carried_bytes: Callable[[], bytes] = bytes
        self.links: Callable[[], str] | None = None  # It is set when the loop begins.
        # The carried bytes that go with a copy of the state, or None if that would lack some.
        self.donated_bytes: Callable[[Donate], bytes | None] = lambda _: b""
        self._carried_step: int | None = None  # The last for which it has sent them.
        self.waited_s = 0.0
        self.in_body = False  # It stays true if the body raises.
        # Call it when the program is done with the job, with the exception that it ends by.
        self.on_end: Callable[[BaseException | None], None] = lambda _: None
        self.deliver: Callable[[MetricRows], None] | None = None  # See `job.on_metrics`.
        self.serve_piece: Callable[[ToHolder, Bytes | None], None] | None = None  # See `sharded`.
        self._pid, self._main_exits = os.getpid(), 0
        self.digests_step: int | None = None  # See `GiveDigests`.
        self._exit_order: ExitOrder | None = None
        self._channel = Channel(descriptor, Envelope[ToWorker])
        self._lender = ArrayLender(writable=False)
        self._lending = Lending()
        self._held_shares: list[GiveShare] | None = None  # See `holding_shares`.
        self._deferred: deque[tuple[ToWorker, Bytes | None]] = deque()

    def queue(self, message: FromWorker, data: Bytes | None = None) -> None:
        self._channel.queue(*self._lender.wrap(message, data))

    def tell(self, message: FromWorker) -> None:
        if self.open:
            self.queue(message)
            self.flush()

    def note_ending(self, *, on: bool) -> None:
        self.ask_for_time(Ending(on))

    def ask_for_time(self, message: Ending | Unhurried) -> None:
        """Unlike other messages, these still count after the order to exit."""
        if not self.forked:
            with suppress(OSError):  # The agent may have gone.
                self.queue(message)
                self.flush()

    @property
    def open(self) -> bool:
        """False once the agent has ordered this worker to exit, and in a forked child."""
        return self._exit_order is None and not self.forked

    @property
    def forked(self) -> bool:
        """Whether this is not the worker, but a process that its program has forked."""
        return os.getpid() != self._pid

    def pass_ended(self) -> None:
        self.queue(Began())
        self.flush()

    def step_took(self, seconds: float) -> None:
        """After a very short step, waits by busy polling, since waking up costs a fifth of one."""
        self._channel.spin_s = SHORT_STEP_S if seconds < SHORT_STEP_S else 0.0

    def flush(self) -> None:
        self._channel.flush()

    def receive(self) -> tuple[ToWorker, Bytes | None]:
        """The next message. Serves requests for the state, and raises when the job ends."""
        began = time.perf_counter()
        while True:
            message, data = self._deferred.popleft() if self._deferred else self._read()
            if isinstance(message, Give):
                self._give(message, data)
            elif isinstance(message, MetricRows):
                assert self.deliver is not None
                self.deliver(message)
            else:
                if self.serve_piece:
                    self._end_loans_if_due(message)
                self.waited_s += time.perf_counter() - began
                return message, data

    def give_initial_state(self) -> None:
        """The other ranks wait in `join` for it, so it cannot be left until the loop begins."""
        self._donate(self._read_only(Donate)[0])

    def fetch_first_state(self) -> Bytes | None:
        """The checkpoint of step 0, if a machine has it. The agent limits the wait."""
        self.queue(Unhurried(True))
        self.tell(FirstWanted())
        state = self._read_only(FirstState)[1]
        self.tell(Unhurried(False))
        return state

    def snapshot(self, step: int, share: tuple[int, int] = ALL, carried: bytes = b"") -> Bytes:
        assert self.state is not None
        return self.state.snapshot(self.snapshots.allocate, self._links_at(step), share, carried)

    def _links_at(self, step: int) -> str:
        """The state of step 0 has none, since the ledger has its digest."""
        assert self.state is not None
        return self.links() if self.links and step else self.state.links

    def _lend(self, answer: Donation | ShareGiven, share: tuple[int, int], carried: bytes) -> None:
        assert self.state is not None
        blocks = self.state.lend(self._links_at(answer.step), share, carried)
        message = replace(answer, lent=Lent(blocks.blocks, blocks.heads))
        with self._lending.lend(blocks, is_donation=isinstance(answer, Donation)) as theirs:
            self._channel.queue(self._lender.wrap(message, None)[0], theirs)

    @contextmanager
    def holding_shares(self) -> Iterator[None]:
        """A sharded job may begin a save in mid-step, while the step function has moved weights."""
        self._held_shares = held = list[GiveShare]()
        try:
            yield
        finally:
            self._held_shares = None
            self._deferred.extendleft((request, None) for request in reversed(held))

    def _end_loans_if_due(self, message: ToWorker) -> None:
        finishes = isinstance(message, Go) and message.assignment.action is Action.FINISH
        if finishes:  # The code after the loop may do anything to the state.
            self._lending.await_donations()
        if finishes or isinstance(message, NewWeights | Committed):
            self._lending.end()

    def give_carried(self, step: int) -> None:
        """Sends what the program carries outside its state, at most once for a step."""
        if step == self._carried_step:
            return
        self._carried_step, carried = step, np.frombuffer(self.carried_bytes(), np.uint8)
        data = memory.allocate(len(carried))
        data[:] = carried
        assert self.state is not None
        blob = BlobId(len(data), checksum(data))
        self.queue(CarriedBytes(step, blob, self.state.own_modes()), data)
        self.flush()

    def receive_in_run(self) -> tuple[ToWorker, Bytes | None]:
        """Like `receive`, but raises `Abandoned` if the agent starts a new run of the body."""
        self._channel.flush()
        message, data = self.receive()
        if isinstance(message, Go | DropRun):
            self._deferred.appendleft((message, data))
            raise Abandoned
        return message, data

    def receive_in_slot(self) -> tuple[ToWorker, Bytes | None]:
        """Like `receive_in_run`, while the program may be changing its state, on any thread.

        So a request that runs its code is returned as it comes, and served only later. The caller
        counts the time.
        """
        deferred = self._deferred
        others = (at for at, x in enumerate(deferred) if not isinstance(x[0], Give | MetricRows))
        if (at := next(others, None)) is None:
            deferred.append(self._read())
            at = -1
        if isinstance((received := deferred[at])[0], Go | DropRun):
            raise Abandoned
        if not isinstance(received[0], Give | MetricRows):
            del deferred[at]
        return received

    @property
    def owes_state(self) -> bool:
        return any(isinstance(x, Give) and not isinstance(x, GiveShare) for x, _ in self._deferred)

    def has_result(self) -> bool:
        return self.has_next(Result)

    def has_next(self, kind: Any) -> bool:
        """Whether `receive` would return a message of this kind at once, and do nothing else."""
        if not self._deferred and self._channel.has_message:
            self._deferred.append(self._read())
        return bool(self._deferred) and isinstance(self._deferred[0][0], kind)

    def has_message(self) -> bool:
        """Whether `receive` would return at once. Serves requests for the state."""
        while self._deferred or self._exit_order or self._channel.has_message:
            message, data = self._deferred.popleft() if self._deferred else self._read()
            if not isinstance(message, Give):
                self._deferred.appendleft((message, data))
                return True
            self._give(message, data)
        return False

    def await_message(self, timeout_s: float) -> None:
        began = time.perf_counter()
        self._channel.await_message(timeout_s)
        self.waited_s += time.perf_counter() - began

    def receive_reply(self, key: int) -> Grant | Answer:
        """The next task or the answer of an evaluation."""
        while (reply := self._read_only(Grant | Answer)[0]).key != key:
            pass
        return cast(Grant | Answer, reply)

    def pass_barrier(self) -> None:
        """It does not wait in a step function, which ranks run unequally often.

        Outside the loop it serves requests for the state, since a restarted rank 0 needs that.
        """
        if not self.open or self.in_body:
            return
        self.queue(Unhurried(True))
        self.tell(Reached())
        if self.links is not None and not seen.finished:
            self._await_release_in_pass()
        else:
            others = []
            while not isinstance((received := self.receive())[0], Reached):
                others.append(received)
            self._deferred.extendleft(reversed(others))
        self.tell(Unhurried(False))

    def _await_release_in_pass(self) -> None:
        """News of another machine would otherwise come only with the next heartbeat."""
        began, pauses = time.perf_counter(), list(_BARRIER_PAUSES_S)
        while True:
            while pauses and not self._channel.has_message:
                self._channel.await_message(pauses.pop(0))
                if not self._channel.has_message:
                    self.tell(Reached(again=True))
            if isinstance((received := self._read())[0], Reached):
                break
            self._deferred.append(received)
        self.waited_s += time.perf_counter() - began

    def meet(self, meet: Meet, memory: Bytes | None = None) -> tuple[Met, Bytes | None]:
        """Waits until the machine's other workers have called this too."""
        self.queue(meet, memory)
        began, answer = time.perf_counter(), self._read_only(Met)
        self.waited_s += time.perf_counter() - began
        return answer

    def _read_only(self, kind: Any) -> tuple[Any, Bytes | None]:
        """Defers all other messages, since the state may be in the middle of an update."""
        while not isinstance((received := self._read())[0], kind):
            self._deferred.append(received)
        return received

    def _give(self, request: Give, data: Bytes | None) -> None:
        match request:
            case Fill():
                assert self.state is not None and data is not None
                region = memory.region_of(data)
                assert region is not None
                self.tell(Filled(self.state.fill(region.lend(len(data)), dict(request.lacking))))
            case Donate():
                self._donate(request)
            case GiveDigests(step):
                self.digests_step = step
            case GiveShare() if self.serve_piece and self._held_shares is not None:
                self._held_shares.append(request)
            case GiveShare(step, share):
                self.donated_step = step
                if self.serve_piece:
                    self._lend(ShareGiven(step, share), share, b"")
                else:
                    self.queue(ShareGiven(step, share), self.snapshot(step, share))
                    self.flush()
            case _:
                self.give_carried(request.step)

    def _donate(self, request: Donate) -> None:
        self.donated_step = step = request.step
        carried = self.donated_bytes(request) if step else b""
        if request.may_lend and self.serve_piece:
            self._lend(Donation(step, is_enough=carried is not None), ALL, carried or b"")
            self._lending.give_first_if_need_be()
            return
        if (snapshot := self.shifts.unshifted) is None:
            snapshot = self.snapshot(step, carried=carried or b"")
        elif carried:
            arrays, metadata = safetensors_file.read(snapshot)
            snapshot = safetensors_file.write(arrays, metadata, memory.allocate, carried=carried)
        sizes = safetensors_file.block_sizes(snapshot)
        self.queue(Donation(step, sizes, carried is not None), snapshot)
        self.flush()  # Send it now. If the job is finishing, no later message would flush it.

    def _read(self) -> tuple[ToWorker, Bytes | None]:
        if self._exit_order is not None:  # No other message will come, for any thread.
            self._main_exits += threading.current_thread() is threading.main_thread()
            if self._main_exits == _MOST_EXITS:
                self.note_ending(on=False)
            _obey_exit_order(self._exit_order)
        envelope = self._channel.receive()
        if isinstance(envelope.message, ExitOrder):
            if envelope.message.is_quiet:
                exit_quietly(envelope.message.code)
            self._exit_order = envelope.message
            self.note_ending(on=True)
            _obey_exit_order(envelope.message)
        data = self._lender.unwrap(envelope, self._channel.descriptors)
        if self.serve_piece:
            self.snapshots.expect(0)  # The gradients need the room of the one that `join` made.
        return envelope.message, data


@cache
def session() -> Session:
    # The program may have cleared its variables, or have replaced itself and kept only those.
    named = os.environ.pop("SAMESTEP_AGENT_FD", None)
    descriptor = Program.running.link if Program.running else int(named) if named else None
    return Session(descriptor or start_own_job(), launched=descriptor is not None)


def is_success(error: BaseException | None) -> bool:
    """Whether code that ended with this exception, or with none, ended well."""
    return error is None or (isinstance(error, SystemExit) and error.code in (0, None))


def _obey_exit_order(exit_order: ExitOrder) -> NoReturn:
    if exit_order.code in (Exit.FINISHED, Exit.STOPPED, Exit.INTERRUPTED):
        # Skip the code after the loop, which expects a fully trained model.
        raise SystemExit(int(exit_order.code))
    raise JobFailed(exit_order.reason)
