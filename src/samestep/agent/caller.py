"""The one worker of a program that was run without a launcher: the process that started the job.

It stands in for `WorkerProcesses`. That process is the user's own, so it is never killed. Where a
job would replace a worker, this agent leaves, and the job can be resumed.
"""

import socket
import struct
from asyncio import AbstractEventLoop
from collections.abc import Callable

from samestep.agent.worker_link import WorkerLink
from samestep.core.errors import Exit
from samestep.core.messages.agents import ExitOrder
from samestep.core.messages.workers import FromWorker, ToWorker
from samestep.protocol.member.member import Member
from samestep.transport.loans import Borrower
from samestep.transport.memory import Bytes

_CANNOT_RESTART = ExitOrder(Exit.FAILED, "the worker must be restarted, which needs `samestep run`")


class Caller:
    def __init__(
        self, loop: AbstractEventLoop, descriptor: int, leave: Callable[[ExitOrder], None]
    ) -> None:
        self._loop, self._socket, self._leave = loop, socket.socket(fileno=descriptor), leave
        self._link: WorkerLink | None = None
        self._dropped = False
        credentials = self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 4)
        self.pids: tuple[int, ...] = struct.unpack("i", credentials)

    def connect(self, member: Member) -> None:
        self._member = member

    def start(self, local_rank: int, rank: int, world_size: int) -> None:
        if self._link is None:
            self._link = WorkerLink(self._loop, self._socket, self._receive, self._exited)

    def kill(self, local_rank: int, *, show_stack: bool = False) -> None:
        self._dropped = True
        self._leave(_CANNOT_RESTART)

    def retire(self, local_rank: int) -> None:
        self.kill(local_rank)

    def send(self, local_rank: int, message: ToWorker, data: Bytes | None = None) -> None:
        if self._link is not None:
            self._link.send(message, data)

    def lender(self, local_rank: int) -> Borrower:
        assert self._link is not None
        return self._link.take_borrower()

    def is_paused(self, local_rank: int) -> bool:
        return False  # Ctrl-Z is the user's own wish.

    def is_at_work(self, local_rank: int) -> bool:
        return True

    def tend(self) -> None:
        """There is no template to look after."""

    def interrupt(self) -> None:
        """Nothing is waited for."""

    async def close(self, exit_order: ExitOrder) -> None:
        self._dropped = True
        self.start(0, 0, 1)  # It waits in `join` even if the job never gave it a rank.
        assert self._link is not None
        self._link.send(exit_order)
        self._link.link.flush()

    def _receive(self, message: FromWorker, data: Bytes) -> None:
        if not self._dropped:
            self._member.from_worker(0, message, data)

    def _exited(self) -> None:
        """Its exit code is not known here. Only a job that has come to its end is finished."""
        if not self._dropped and self._member.context.local_workers.all[0].finished:
            self._member.worker_exited(0, None)
        else:
            self.kill(0)
