"""The agent's end of its link to one worker, which carries messages and lends arrays."""

import socket
from asyncio import AbstractEventLoop, Future
from collections import deque
from collections.abc import Callable

from samestep.core.messages.workers import Contribution, Donation, FromWorker, ShareGiven, ToWorker
from samestep.protocol.member.member import NOTHING
from samestep.transport.array_lender import ArrayLender, Envelope
from samestep.transport.link import Link
from samestep.transport.loans import Borrower
from samestep.transport.memory import Bytes, region_of

_SENT_IN_A_TURN = 1024  # Heartbeats must leave while a step's many results do.


class WorkerLink:
    def __init__(
        self,
        loop: AbstractEventLoop,
        sock: socket.socket,
        on_message: Callable[[FromWorker, Bytes], None],
        on_close: Callable[[], None] = lambda: None,
    ) -> None:
        lender = self._lender = ArrayLender(writable=True)
        self._loop, self._sent = loop, 0
        self._borrower: Borrower | None = None  # For the `Lent` of the message in hand.
        self._unsent: deque[tuple[ToWorker, Bytes | None]] = deque()

        def receive(link: Link, envelope: Envelope[FromWorker], _: object) -> None:
            data = lender.unwrap(envelope, link.descriptors)
            region = None if data is None else region_of(data)
            if region and isinstance(envelope.message, Contribution):
                # It goes to no other process, and there is one for each key of each worker.
                region.close_file()
            if isinstance(envelope.message, Donation | ShareGiven) and envelope.message.lent:
                self._borrower = Borrower(loop, link.descriptors)
            on_message(envelope.message, NOTHING if data is None else data)
            if self._borrower is not None:
                self.take_borrower().close()

        self.link = Link(loop, sock, Envelope[FromWorker], receive, lambda *_: on_close())

    def take_borrower(self) -> Borrower:
        assert self._borrower is not None
        borrower, self._borrower = self._borrower, None
        return borrower

    def send(self, message: ToWorker, data: Bytes | None = None) -> None:
        if not self.link.closed:
            self._unsent.append((message, data))
            self._send_some()

    def _send_some(self) -> None:
        while self._unsent and self._sent < _SENT_IN_A_TURN:
            envelope, region = self._lender.wrap(*self._unsent.popleft())
            self.link.send(envelope, file=region)
            self._sent += 1
            if self._sent == _SENT_IN_A_TURN:
                self._loop.call_soon(self._next_turn)

    def _next_turn(self) -> None:
        self._sent = 0
        self._send_some()

    def close(self, exited: Future[int]) -> None:
        """Until the worker has `exited`, it may write to the room that it has borrowed."""
        self._unsent.clear()
        self.link.close()
        exited.add_done_callback(lambda _: self._lender.close())
