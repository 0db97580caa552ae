"""Writes the workers' output to the agent's streams, in order.

A print waits for a slow reader, as under plain Python. But it waits only one deadline for a reader
that takes nothing, since its rank would be replaced for that. The text is then kept for the reader,
up to a limit. The ranks' log files have it in any case.
"""

import threading
import time
from collections import deque
from math import inf

from samestep.system.streams import write_or_drop

_MAX_BYTES = 32 << 20
_POLL_S = 1.0


class Outlet:
    def __init__(self) -> None:
        self.patience_s = inf
        self._unwritten: deque[tuple[int, bytes]] = deque()
        self._taken = self._written = 0  # Bytes.
        self._moved_at = 0.0
        self._changed = threading.Condition()
        self._writer = threading.Thread(target=self._write, name="outlet", daemon=True)

    def write(self, target: int, text: bytes) -> None:
        with self._changed:
            if self._writer.ident is None:
                self._writer.start()
            if not self._unwritten:
                self._moved_at = time.monotonic()
            self._await(self._taken - _MAX_BYTES)
            if self._taken - self._written <= _MAX_BYTES:
                self._unwritten.append((target, text))
                self._taken += len(text)
                self._changed.notify_all()
                self._await(self._written + len(text))

    def catch_up(self) -> None:
        """Lets a reader that has come back have what was kept for it."""
        with self._changed:
            if len(self._unwritten) > 1:
                self._await(self._taken)

    def _await(self, written: int) -> None:
        while self._written < written:
            if (left_s := self._moved_at + self.patience_s - time.monotonic()) <= 0:
                return
            self._changed.wait(min(left_s, _POLL_S))

    def _write(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._unwritten)
                target, text = self._unwritten[0]
            write_or_drop(target, text)
            with self._changed:
                self._unwritten.popleft()
                self._written, self._moved_at = self._written + len(text), time.monotonic()
                self._changed.notify_all()
