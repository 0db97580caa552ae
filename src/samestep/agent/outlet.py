"""Writes the workers' output to the agent's streams, in order.

A print waits for a slow reader, as under plain Python. But it waits only one deadline for a reader
that takes nothing, since its rank would be replaced for that. The text is then kept for the reader,
up to a limit, and outlasts the agent. The ranks' log files have it in any case.
"""

import select
import threading
import time
from collections import deque
from math import inf

from samestep.system import unread
from samestep.system.streams import write_or_drop

_MAX_BYTES = 32 << 20
_POLL_S = 1.0


class Outlet:
    def __init__(self) -> None:
        self.patience_s = inf
        self._unwritten: deque[tuple[int, bytes]] = deque()
        self._taken = self._written = 0  # Bytes.
        self._moved_at, self._is_ending = 0.0, False
        self._changed = threading.Condition()
        self._writer = threading.Thread(target=self._write, name="outlet", daemon=True)

    def write(self, target: int, text: bytes) -> None:
        with self._changed:
            if self._writer.ident is None:
                self._writer.start()
            if self._written == self._taken:
                self._moved_at = time.monotonic()
            self._await(self._taken - _MAX_BYTES)
            if self._taken - self._written <= _MAX_BYTES:
                self._unwritten.append((target, text))
                self._taken += len(text)
                self._changed.notify_all()
                self._await(self._written + len(text))

    def stop_waiting(self) -> None:
        """Call once no worker is left for a slow reader to hold back."""
        with self._changed:
            self._is_ending = True
            self._changed.notify_all()

    def hand_over(self, file: int) -> None:
        """Keeps in that file what the reader does not take at once. See `unread`."""
        with self._changed:
            self._changed.wait_for(lambda: self._written == self._taken, _POLL_S)
            while self._unwritten:
                unread.keep(file, *self._unwritten.popleft())

    def _await(self, written: int) -> None:
        while self._written < written and not self._is_ending:
            if (left_s := self._moved_at + self.patience_s - time.monotonic()) <= 0:
                return
            self._changed.wait(min(left_s, _POLL_S))

    def _write(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._unwritten)
                target, text = first = self._unwritten[0]
            # A pipe takes so much whole or not at all, so it is always known what the reader lacks.
            size = text.rfind(b"\n", 0, select.PIPE_BUF) + 1 or select.PIPE_BUF
            piece = text if len(text) <= select.PIPE_BUF else text[:size]
            room = select.poll()
            room.register(target, select.POLLOUT)
            room.poll()
            with self._changed:
                if not self._unwritten or self._unwritten[0] is not first:
                    continue  # It has been handed over.
                self._unwritten.popleft()
                if rest := text[len(piece) :]:
                    self._unwritten.appendleft((target, rest))
            write_or_drop(target, piece)
            with self._changed:
                self._written, self._moved_at = self._written + len(piece), time.monotonic()
                self._changed.notify_all()
