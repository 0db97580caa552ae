"""A worker's conversation with its agent. It all happens inside the program's own calls.

The agent is heard only while the program is blocked in the library. That is also when the state is
sure to be that of the current step, so that is when it is given to those who ask.
"""

import os
import sys
import time
from collections import deque
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import NoReturn

from samestep.core.errors import Exit, JobFailed, UsageError
from samestep.core.messages.agents import ExitOrder
from samestep.core.messages.evaluation import Answer, Grant
from samestep.core.messages.meeting import Meet, Met
from samestep.core.messages.workers import Began, Donate, Donation, FromWorker, Go, ToWorker
from samestep.state.state import State
from samestep.system.polling import SHORT_STEP_S
from samestep.transport import memory
from samestep.transport.array_lender import ArrayLender, Envelope
from samestep.transport.channel import Channel
from samestep.transport.memory import Bytes
from samestep.worker.snapshot_memory import SnapshotMemory
from samestep.worker.start import ahead


class Abandoned(BaseException):
    """Unwinds a run of the body whose slots have changed. Programs must let it pass."""


class Session:
    def __init__(self, descriptor: int) -> None:
        self.pool = memory.Pool()
        self.snapshots = SnapshotMemory()
        self.donated_step: int | None = None
        self.state: State | None = None
        self.waited_s = 0.0
        self.in_body = False  # It stays set if the body raises.
        self.on_success: Callable[[], None] = lambda: None
        self._pid, self._told_to_exit = os.getpid(), False
        self._loop_left = False
        self._kept_state: Bytes | None = None
        self._channel = Channel(descriptor, Envelope[ToWorker])
        self._lender = ArrayLender(private=True)
        self._deferred: deque[tuple[ToWorker, Bytes | None]] = deque()

    def queue(self, message: FromWorker, data: Bytes | None = None) -> None:
        self._channel.queue(*self._lender.wrap(message, data))

    def tell(self, message: FromWorker) -> None:
        if self.open:
            self.queue(message)
            self.flush()

    @property
    def open(self) -> bool:
        """False once the job has sent this worker away."""
        return not self._told_to_exit and not self.forked

    @property
    def forked(self) -> bool:
        """Whether this is not the worker, but a process that its program has forked."""
        return os.getpid() != self._pid

    def succeed(self) -> None:
        """The program is done with the job, and has not failed."""
        if self.open:
            self.on_success()

    def keep_state(self, snapshot: Bytes | None) -> None:
        """From now on only this copy is given out, if there is one."""
        self._loop_left, self._kept_state = True, snapshot

    def pass_ended(self) -> None:
        self.queue(Began())
        if not self._channel.spin_s:
            self.flush()

    def step_took(self, seconds: float) -> None:
        """Waking up costs a fifth of a very short step, so after one, wait awake."""
        self._channel.spin_s = SHORT_STEP_S if seconds < SHORT_STEP_S else 0.0

    def flush(self) -> None:
        self._channel.flush()

    def receive(self) -> tuple[ToWorker, Bytes | None]:
        """The next message. Serves requests for the state, and raises when the job ends."""
        began = time.perf_counter()
        while True:
            message, data = self._deferred.popleft() if self._deferred else self._read()
            if isinstance(message, Donate):
                self._donate(message.step)
            else:
                self.waited_s += time.perf_counter() - began
                return message, data

    def receive_in_run(self) -> tuple[ToWorker, Bytes | None]:
        """Like `receive`, but a new order to run abandons the current run."""
        self._channel.flush()
        self._lender.tidy()  # While the agent works on what was just sent.
        message, data = self.receive()
        if isinstance(message, Go):
            self._deferred.appendleft((message, data))
            raise Abandoned
        return message, data

    def receive_reply(self, key: int) -> Grant | Answer:
        """The next word on an evaluation. All else must wait, since the state is mid-update."""
        while True:
            message, data = self._read()
            if not isinstance(message, Grant | Answer):
                self._deferred.append((message, data))
            elif message.key == key:
                return message

    def meet(self, meet: Meet, memory: Bytes | None = None) -> tuple[Met, Bytes | None]:
        """Waits for the machine's other workers. All else must wait, as the state is mid-update."""
        self.queue(meet, memory)
        began = time.perf_counter()
        while True:
            message, data = self._read()
            if isinstance(message, Met):
                self.waited_s += time.perf_counter() - began
                return message, data
            self._deferred.append((message, data))

    def _donate(self, step: int) -> None:
        assert self.state is not None
        self.donated_step, allocate = step, self.snapshots.allocate
        snapshot = self._kept_state if self._loop_left else self.state.snapshot(allocate)
        if snapshot is not None:  # Otherwise the agent has been told, and asks another worker.
            self.queue(Donation(step), snapshot)
            self.flush()  # The order to finish may be here already, and nothing follows that.

    def _read(self) -> tuple[ToWorker, Bytes | None]:
        envelope = self._channel.receive()
        if isinstance(envelope.message, ExitOrder):
            self._told_to_exit = True
            _obey_exit_order(envelope.message)
        return envelope.message, self._lender.unwrap(envelope, self._channel.descriptors)


@cache
def session() -> Session:
    descriptor = os.environ.pop("SAMESTEP_AGENT_FD", None)
    if descriptor is None:
        raise UsageError(
            "this program must be started by samestep: samestep run --workers 4 --dir RUN "
            + Path(sys.argv[0]).name
        )
    ahead.stop_watching()
    return Session(int(descriptor))


def is_success(error: BaseException | None) -> bool:
    """Whether code that ended with this exception, or with none, ended well."""
    return error is None or (isinstance(error, SystemExit) and error.code in (0, None))


def _obey_exit_order(exit_order: ExitOrder) -> NoReturn:
    if exit_order.code in (Exit.FINISHED, Exit.STOPPED, Exit.INTERRUPTED):
        raise SystemExit(int(exit_order.code))  # What follows the loop is for a finished model.
    raise JobFailed(exit_order.reason)
