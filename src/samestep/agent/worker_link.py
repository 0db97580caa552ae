"""The agent's end of its link to one worker, which carries messages and lends arrays."""

import socket
from asyncio import AbstractEventLoop
from collections.abc import Callable

from samestep.core.messages.workers import Contribution, FromWorker, ToWorker
from samestep.protocol.member.member import NOTHING
from samestep.transport.array_lender import ArrayLender, Envelope
from samestep.transport.link import Link
from samestep.transport.memory import Bytes, region_of


class WorkerLink:
    def __init__(
        self,
        loop: AbstractEventLoop,
        sock: socket.socket,
        on_message: Callable[[FromWorker, Bytes], None],
        on_close: Callable[[], None] = lambda: None,
    ) -> None:
        lender = self._lender = ArrayLender(writable=True)

        def receive(link: Link, envelope: Envelope[FromWorker], _: object) -> None:
            data = lender.unwrap(envelope, link.descriptors)
            region = None if data is None else region_of(data)
            if region and isinstance(envelope.message, Contribution):
                # It goes to no other process, and there is one for each key of each worker.
                region.close_file()
            on_message(envelope.message, NOTHING if data is None else data)

        self.link = Link(loop, sock, Envelope[FromWorker], receive, lambda *_: on_close())

    def send(self, message: ToWorker, data: Bytes | None = None) -> None:
        if not self.link.closed:
            envelope, region = self._lender.wrap(message, data)
            self.link.send(envelope, file=region)

    def close(self) -> None:
        self.link.close()
        self._lender.close()
