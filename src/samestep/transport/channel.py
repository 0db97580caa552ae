"""A worker's end of the link to its agent. It blocks, since a worker has no event loop.

A send to an agent that is gone is dropped, since the next read may still bring the reason.
"""

import select
import socket
import threading
import time
from collections import deque
from contextlib import suppress
from typing import Any

from samestep.system.polling import PollingLimit
from samestep.transport.frames import Parser, encode
from samestep.transport.link import File, receive_with_files
from samestep.transport.rights import RETRY_S, Rights


class Channel:
    def __init__(self, descriptor: int, message_type: Any) -> None:
        self.descriptors: deque[int] = deque()
        self.spin_s = 0.0  # How long to stay awake for an answer, before sleeping.
        self._socket = socket.socket(fileno=descriptor)
        self._socket.set_inheritable(False)
        self._socket.setblocking(True)
        self._rights = Rights(self._socket)
        self._poll = select.poll()
        self._poll.register(descriptor, select.POLLIN)
        # The first of the credentials is the id of the process that made the link.
        agent = self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)
        self._courtesy = PollingLimit(agent)
        self._parser = Parser(message_type)
        self._inbox: deque[tuple[Any, Any]] = deque()
        self._outbox: list[bytes] = []
        self._sending = threading.RLock()  # Any of the program's threads may send.

    def queue(self, message: object, file: File | None = None) -> None:
        """Holds a message until the next `flush` or `receive`."""
        with self._sending, suppress(ConnectionError):
            frame = encode(message)
            if file is None:
                self._outbox.append(frame)
                return
            data = b"".join((*self._outbox, frame))
            while not (sent := self._rights.send([data], [file.fileno()])):
                time.sleep(RETRY_S)
            self._outbox = [data[sent:]]
            self.flush()

    def flush(self) -> None:
        with self._sending:
            if self._outbox:
                with suppress(ConnectionError):
                    self._socket.sendall(b"".join(self._outbox), socket.MSG_NOSIGNAL)
                self._outbox.clear()

    def receive(self) -> Any:
        self.flush()
        while not self._inbox:
            data = self._read()
            if not data:
                raise SystemExit("samestep: this worker's agent is gone")
            self._inbox += self._parser.feed(data)
        return self._inbox.popleft()[0]

    @property
    def has_message(self) -> bool:
        """Whether a message has begun to arrive."""
        return bool(self._inbox or self._poll.poll(0))

    def await_message(self, timeout_s: float) -> None:
        """Reads nothing, so another thread may use the channel meanwhile."""
        poll = select.poll()
        poll.register(self._socket, select.POLLIN)
        poll.poll(1000 * timeout_s)

    def _read(self) -> bytes:
        give_up = time.monotonic() + self.spin_s
        while self.spin_s and not self._poll.poll(0) and self._courtesy.may_poll(give_up):
            pass
        try:
            return receive_with_files(self._socket, self.descriptors)
        except ConnectionResetError:  # The agent left something unread.
            return b""
