"""A link carries frames over one socket, in order, without ever blocking its event loop.

A link never reconnects: it reports `on_close` once, and later sends are dropped. Whatever is
sent during one turn of the loop leaves in one system call.
"""

import socket
from array import array
from asyncio import AbstractEventLoop
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from itertools import islice
from typing import TYPE_CHECKING, Any, Protocol

from samestep.transport import _cipher
from samestep.transport.frames import BadFrame, Parser, Place, encode, parts_of
from samestep.transport.rights import MOST_AT_ONCE, RETRY_S, Rights

if TYPE_CHECKING:  # A worker has no use for libsodium.
    from samestep.transport.handshake import Handshake

_READ_BYTES = 32 << 10  # Small, since a payload that is read along with its header is copied.
_LOCAL_READ_BYTES = 120 << 10
_MAX_BUFFERS = 512  # Per system call. Linux allows 1024.
_SEALED_AHEAD_BYTES = 256 << 10
_RIGHTS_BYTES = socket.CMSG_SPACE(MOST_AT_ONCE * 4)


class File(Protocol):
    def fileno(self) -> int: ...


def receive_with_files(sock: socket.socket, descriptors: deque[int]) -> bytes:
    data, rights, _, _ = sock.recvmsg(_LOCAL_READ_BYTES, _RIGHTS_BYTES, socket.MSG_CMSG_CLOEXEC)
    for _, _, numbers in rights:
        descriptors += array("i", numbers)
    return data


class Link:
    """`on_message(link, message, payload)` gets each frame; `on_close(link, reason)` the end.

    `on_progress()` is called whenever more of an unfinished payload has come, and
    `on_awaiting(size)` whenever more of an unfinished message has.

    With a `handshake`, frames wait until the peer has proved itself, and are encrypted. Without
    one the socket is a Unix socket, and files may travel with the messages: received ones queue in
    `descriptors`.
    """

    def __init__(
        self,
        loop: AbstractEventLoop,
        sock: socket.socket,
        message_type: Any,
        on_message: Callable[["Link", Any, memoryview | None], None],
        on_close: Callable[["Link", str], None],
        *,
        handshake: "Handshake | None" = None,
        place: Place | None = None,
        on_progress: Callable[[], object] = bool,
        on_awaiting: Callable[[int], object] = bool,
    ) -> None:
        self.socket = sock
        self.closed = False
        self.queued_bytes = 0
        self.received_bytes = 0
        self.descriptors: deque[int] = deque()
        self._loop = loop
        self._fd = sock.fileno()
        self._parser = Parser(message_type, place)
        self._on_message = on_message
        self._on_close = on_close
        self._on_progress, self._on_awaiting = on_progress, on_awaiting
        self._handshake = handshake
        self._local = handshake is None
        self._greeting = handshake.challenge if handshake else b""
        self._cipher: _cipher.Cipher | None = None
        self._unsealed: deque[bytes | memoryview] = deque()  # Each will be one record.
        self._queue: deque[bytes | memoryview] = deque()  # These go to the socket as they are.
        self._files: deque[File] = deque()
        self._rights = Rights(sock)
        self._flush_due = self._blocked = False
        sock.setblocking(False)
        loop.add_reader(self._fd, self._read)
        self._wait_for_room(bool(self._greeting))

    @property
    def proven(self) -> bool:
        return self._handshake is None

    @property
    def ciphers(self) -> "tuple[_cipher.Cipher, _cipher.Cipher]":
        """Those of a proven link on a network, for what it sends and for what it receives."""
        assert self._cipher and self._parser.cipher
        return self._cipher, self._parser.cipher

    def send(
        self, message: object, payload: memoryview | None = None, file: File | None = None
    ) -> None:
        """Queues a frame. The payload is not copied, so it must not change until it has left."""
        if self.closed:
            return
        self.send_frame(encode(message, len(payload) if payload else 0), payload)
        if file is not None:
            self._files.append(file)

    def send_frame(self, frame: bytes, payload: memoryview | None = None) -> None:
        """Queues a message that is encoded already."""
        if self.closed:
            return
        self.queued_bytes += len(frame) + (len(payload) if payload else 0)
        queue = self._queue if self._local else self._unsealed
        queue += (frame,) if self._local else parts_of(frame)
        if payload:
            queue.append(payload)
        if self.proven and not self._flush_due and not self._blocked:
            self._flush_due = True
            self._loop.call_soon(self.flush)

    def flush(self) -> None:
        """Writes what the socket will take now, without waiting for the loop's turn to end."""
        self._flush_due = False
        if self.closed:
            return
        try:
            while self._greeting:
                self._greeting = self._greeting[self.socket.send(self._greeting) :]
            while self._queue or self._seal_more():
                if not self._write():
                    self._flush_later()
                    break
        except BlockingIOError:
            self._wait_for_room(True)
        except OSError as error:
            self.fail(error.strerror or str(error))
        else:
            self._wait_for_room(False)

    def drain(self) -> None:
        """Handles whatever has arrived already."""
        seen = -1
        while not self.closed and seen != self.received_bytes:
            seen = self.received_bytes
            self._read()

    def require_proof(self) -> None:
        """Fails unless the peer's proof has arrived, though this end may have been slow to read."""
        seen = -1
        while not (self.closed or self.proven) and seen != self.received_bytes:
            seen = self.received_bytes
            self._read()
        if not self.proven:
            self.fail("it did not prove the secret in time")

    def close(self) -> None:
        """Closes the link without calling `on_close`."""
        if not self.closed:
            self.closed = True
            self._wait_for_room(False)
            self._loop.remove_reader(self._fd)
            self.socket.close()
            self._unsealed.clear()
            self._queue.clear()
            self._files.clear()
            while self.descriptors:
                socket.close(self.descriptors.pop())

    def detach(self) -> int:
        """Ends the link, and gives up its descriptor. No frame may be half read or written."""
        descriptor = socket.dup(self._fd)
        self.close()
        return descriptor

    def fail(self, reason: str) -> None:
        """Closes the link. `on_close` runs later, so that no sender is ever re-entered."""
        if not self.closed:
            self.close()
            self._loop.call_soon(self._on_close, self, reason)

    def _flush_later(self) -> None:
        self._flush_due = True
        self._loop.call_later(RETRY_S, self.flush)

    def _write(self) -> bool:
        """Returns False if descriptors must wait for room."""
        buffers = list(islice(self._queue, _MAX_BUFFERS))
        sent = self._write_with_files(buffers) if self._files else self.socket.sendmsg(buffers)
        if not sent:
            return False
        self.queued_bytes -= sent
        for first in buffers:
            if sent < len(first):
                self._queue[0] = memoryview(first)[sent:]
                break
            self._queue.popleft()
            sent -= len(first)
        return True

    def _seal_more(self) -> bool:
        """Records are made only as they leave. Those of a whole state would hold up heartbeats."""
        size = 0
        while self._cipher and self._unsealed and size < _SEALED_AHEAD_BYTES:
            self._queue.append(record := _cipher.seal(self._cipher, self._unsealed.popleft()))
            self.queued_bytes += _cipher.TAG_BYTES
            size += len(record)
        return bool(size)

    def _write_with_files(self, buffers: list[bytes | memoryview]) -> int:
        numbers = [file.fileno() for file in islice(self._files, self._rights.window)]
        if len(numbers) < len(self._files):
            buffers = [buffers[0][:1]]  # A descriptor must not arrive after its message.
        sent = self._rights.send(buffers, numbers)
        for _ in numbers if sent else ():
            self._files.popleft()
        return sent

    def _wait_for_room(self, blocked: bool) -> None:
        if blocked != self._blocked:
            self._blocked = blocked
            if blocked:
                self._loop.add_writer(self._fd, self.flush)
            else:
                self._loop.remove_writer(self._fd)

    def _read(self) -> None:
        try:
            frames = self._receive()
        except BlockingIOError:
            return
        except (OSError, EOFError, BadFrame) as error:
            self.fail(getattr(error, "strerror", None) or str(error))
            return
        for message, payload in frames:
            if not self.closed:
                self._on_message(self, message, payload)

    def _receive(self) -> list[tuple[Any, Any]]:
        if self._handshake is not None:
            self._shake_hands(self._handshake)
            return []
        if self._parser.hole is not None:
            received = self._count(self.socket.recv_into(self._parser.hole))
            self._on_progress()
            return self._parser.filled(received)
        if self._local:
            data = receive_with_files(self.socket, self.descriptors)
        else:
            data = self.socket.recv(_READ_BYTES)
        self._count(len(data))
        frames = self._parser.feed(data)
        if self._parser.awaited_bytes:
            self._on_awaiting(self._parser.awaited_bytes)
        if self._parser.hole is not None and not frames:
            return self._receive()  # The rest of the payload is probably there already.
        return frames

    def _shake_hands(self, handshake: "Handshake") -> None:
        data = self.socket.recv(handshake.wanted)
        self._count(len(data))
        try:
            self._greeting += handshake.feed(data)
        except BadFrame:
            with suppress(OSError):
                self.socket.send(self._greeting + handshake.refusal)
            raise
        if not handshake.wanted:
            (self._cipher, self._parser.cipher), self._handshake = handshake.ciphers(), None
        self.flush()

    def _count(self, received: int) -> int:
        if not received:
            raise EOFError("the other end closed the connection")
        self.received_bytes += received
        return received
