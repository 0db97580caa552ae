"""Passes on what a child process prints: labelled to the agent's streams, and plain to a file.

Output is never worth a job, so whatever cannot be written is dropped.
"""

import os
import re
import select
import threading
import time
from collections.abc import Callable

from samestep.agent.outlet import Outlet
from samestep.system.log_files import LogFiles

_READ_BYTES = 1 << 16
# An unfinished line waits this long for its end, so that the lines of two ranks do not mix. Then
# it is shown as it is, since it may be a progress bar.
_HOLD_S = 0.5
# A line starts after a newline, and starts again after a carriage return.
_LINE_START = re.compile(rb"(?<=[\r\n])(?=[^\r\n])|(?<=\n)(?=\n)")


class Relay(threading.Thread):
    """Copies one stream of one process. It is a thread, since writing blocks if nobody reads."""

    outlet = Outlet()
    _lock = threading.Lock()
    _unfinished: "Relay | None" = None  # The relay whose line has been shown in part.

    def __init__(self, source: int, target: int, label: Callable[[], str], logs: LogFiles) -> None:
        super().__init__(name="output", daemon=True)
        self._source, self._target, self._label, self._logs = source, target, label, logs
        self._last = b"\n"  # The last byte that was shown.
        self.start()

    def run(self) -> None:
        poll = select.poll()
        poll.register(self._source, select.POLLIN)
        held, due = b"", 0.0
        while True:
            if not held or poll.poll(max(due - time.monotonic(), 0) * 1000):
                if not (data := os.read(self._source, _READ_BYTES)):
                    break
                self._logs.append(self._label().replace(" ", "-"), data)
                lines, newline, rest = (held + data).rpartition(b"\n")
                if newline or not held:
                    due = time.monotonic() + _HOLD_S
                self._show(lines + newline)
                held = rest
            if time.monotonic() >= due or len(held) >= _READ_BYTES:
                self._show(held)
                held = b""
        self._show(held)
        with self._lock:
            if Relay._unfinished is self:
                self._end_line()
        os.close(self._source)

    def _show(self, text: bytes) -> None:
        if not text:
            return
        label = b"[%s] " % self._label().encode()
        with self._lock:
            if Relay._unfinished not in (None, self):
                Relay._unfinished._end_line()
            self.outlet.write(self._target, _LINE_START.sub(label, self._last + text)[1:])
            self._last = text[-1:]
            Relay._unfinished = None if self._last == b"\n" else self

    def _end_line(self) -> None:
        self.outlet.write(self._target, b"\n")
        self._last, Relay._unfinished = b"\n", None
