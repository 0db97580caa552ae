"""The socket of one loan, over which an agent reads blocks of a worker's state while that computes.

The agent sends a block's number, and the worker its bytes. Either ends the loan by closing it.
"""

import errno
import socket
from asyncio import AbstractEventLoop
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from queue import SimpleQueue
from threading import Thread

import numpy as np

from samestep.system.linux import too_many_files
from samestep.transport.memory import Bytes

_NUMBER = np.dtype(np.uint32)


class LoanSocket:
    """Either end. Its calls block, except for `end`, which any thread may call."""

    def __init__(self, sock: socket.socket) -> None:
        self._socket = sock
        sock.setblocking(True)

    def requests(self) -> Iterator[int]:
        while self._fill((number := np.empty(1, _NUMBER)).view(np.uint8)):
            yield int(number[0])

    def send(self, data: Bytes) -> None:
        with suppress(OSError):
            self._socket.sendall(data.data, socket.MSG_NOSIGNAL)

    def ask(self, index: int, into: Bytes) -> bool:
        self.send(np.array([index], _NUMBER).view(np.uint8))
        return self._fill(into)

    def end(self) -> None:
        """The other end learns of it even if a forked child still has the descriptor."""
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self.end()
        self._socket.close()

    def _fill(self, into: Bytes) -> bool:
        with suppress(OSError):
            while len(into) and (count := self._socket.recv_into(into.data, 0, socket.MSG_WAITALL)):
                into = into[count:]
        return not len(into)


class Borrower:
    """The agent's end. It has a thread of its own, since a paused worker holds that for long."""

    def __init__(self, loop: AbstractEventLoop, descriptors: deque[int]) -> None:
        if not descriptors:
            raise OSError(errno.EMFILE, too_many_files())
        self._loop, self._socket = loop, LoanSocket(socket.socket(fileno=descriptors.popleft()))
        self._reads: SimpleQueue[tuple[int, Bytes, Callable[[bool], None]] | None] = SimpleQueue()
        Thread(target=self._run, name="samestep-loan", daemon=True).start()

    def read(self, index: int, into: Bytes, then: Callable[[bool], None]) -> None:
        self._reads.put((index, into, then))

    def close(self) -> None:
        self._socket.end()
        self._reads.put(None)

    def _run(self) -> None:
        with suppress(RuntimeError):  # The loop has been closed.
            while self._read_next():
                pass
        self._socket.close()

    def _read_next(self) -> bool:
        """It is a function of its own, so that the idle thread refers to no buffer."""
        if (read := self._reads.get()) is not None:
            self._loop.call_soon_threadsafe(read[2], self._socket.ask(*read[:2]))
        return read is not None
