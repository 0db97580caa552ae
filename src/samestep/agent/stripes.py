"""The two ends of a stripe: one connection that carries chunks one way, on a data thread.

The event loop makes the connection and checks the handshake. Only then does a thread get it.
"""

import select
import socket
from collections import deque
from collections.abc import Callable

import numpy as np

from samestep.agent.threads import DataThread
from samestep.core.peer_messages import Chunk
from samestep.protocol.chunk_router import ChunkRouter
from samestep.protocol.ports import MakeParcel
from samestep.transport.frames import BadFrame, Parser, encode

_HEAD_BYTES = 1024  # Small, since a payload that is read along with its header is copied.
_ENDED = select.EPOLLIN | select.EPOLLERR | select.EPOLLHUP  # The peer never sends anything.


class Sender:
    """Sends parcels in order. `lost(reason)` is called, on the thread, if the connection fails."""

    def __init__(self, thread: DataThread, lost: Callable[[str], None]) -> None:
        self.thread = thread
        self._lost = lost
        self._socket: socket.socket | None = None
        self._queue: deque[MakeParcel] = deque()
        self._unsent: list[memoryview] = []
        self._idle = self._closed = False

    def send(self, make: MakeParcel) -> None:
        """Any thread may call this. The other methods are for this sender's own thread."""
        if not self._closed:
            self._queue.append(make)
            if self._idle:
                self._idle = False
                self.thread.post(self._write)

    def attach(self, sock: socket.socket) -> None:
        self._socket = sock
        events = select.EPOLLIN | select.EPOLLOUT | select.EPOLLET
        self.thread.watch(sock.fileno(), events, self._woken)

    def close(self) -> None:
        self._closed = True
        self._queue.clear()
        self._unsent = []
        if self._socket is not None:
            self.thread.forget(self._socket.fileno())
            self._socket.close()
            self._socket = None

    def _woken(self, events: int) -> None:
        assert self._socket is not None
        if events & _ENDED:
            try:
                self._socket.recv(1)
                self._fail("the other end closed the connection")
            except OSError as error:
                self._fail(error.strerror or str(error))
        else:
            self._write()

    def _write(self) -> None:
        """Writes one parcel at most, so that the thread's other sockets get their turns."""
        if self._socket is None or not (self._unsent or self._take_next()):
            return
        try:
            sent = self._socket.sendmsg(self._unsent)
        except BlockingIOError:
            return
        except OSError as error:
            self._fail(error.strerror or str(error))
            return
        while self._unsent and sent >= len(self._unsent[0]):
            sent -= len(self._unsent.pop(0))
        if self._unsent:
            self._unsent[0] = self._unsent[0][sent:]  # The socket will say when it has room.
        elif self._has_more():
            self.thread.post(self._write)

    def _has_more(self) -> bool:
        self._idle = True  # This comes before the look at the queue, so that no send is missed.
        if self._queue:
            self._idle = False
        return bool(self._queue)

    def _take_next(self) -> bool:
        while self._has_more():
            if parcel := self._queue.popleft()():
                head = encode(parcel.chunk, len(parcel.payload))
                self._unsent = [memoryview(head), parcel.payload.data]
                return True
        return False

    def _fail(self, reason: str) -> None:
        self.close()
        self._lost(reason)


class Receiver:
    """Reads chunks straight into their places. If the connection fails, its sender reports that."""

    def __init__(self, thread: DataThread, sock: socket.socket, router: ChunkRouter) -> None:
        self._thread, self._socket, self._router = thread, sock, router
        self._parser = Parser(Chunk, self._place)
        self._head = bytearray(_HEAD_BYTES)

    def start(self) -> None:
        self._thread.watch(self._socket.fileno(), select.EPOLLIN, self._woken)

    def _woken(self, _events: int) -> None:
        try:
            at_header = self._parser.hole is None
            frames = self._read()
            if at_header and not frames:
                frames = self._read()  # The payload is probably there already.
        except BlockingIOError:
            return
        except (OSError, EOFError, BadFrame):
            self._thread.forget(self._socket.fileno())
            self._socket.close()
            return
        for chunk, payload in frames:
            self._router.receive(chunk, np.frombuffer(payload or b"", np.uint8))

    def _read(self) -> list[tuple[Chunk, memoryview | None]]:
        """The end of one payload and the header of the next come in one call."""
        hole = self._parser.hole
        count = self._socket.recvmsg_into([self._head] if hole is None else [hole, self._head])[0]
        if not count:
            raise EOFError
        frames: list[tuple[Chunk, memoryview | None]] = []
        if hole is not None:
            frames += self._parser.filled(min(count, len(hole)))
            count -= len(hole)
        if count > 0:
            frames += self._parser.feed(bytes(self._head[:count]))
        return frames

    def _place(self, chunk: Chunk, size: int) -> memoryview:
        target = self._router.place(chunk)
        if target is not None and len(target) != size:
            raise BadFrame("a chunk has the wrong size")
        return (np.empty(size, np.uint8) if target is None else target).data
