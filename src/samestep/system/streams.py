"""Output that cannot fail. A full disk or a closed pipe under a log must not end a job."""

import io
import os
import select
import sys
from contextlib import suppress
from typing import Any

_STALLED_S = 0.5  # A reader that leaves a stream full for so long has stalled.


def write_or_drop(descriptor: int, data: bytes) -> None:
    with suppress(OSError):
        while data:
            try:
                data = data[os.write(descriptor, data) :]
            except BlockingIOError:  # Another process has made the shared stream non-blocking.
                select.select([], [descriptor], [])


class _Dropping(io.FileIO):
    def write(self, data: Any, /) -> int:
        write_or_drop(self.fileno(), bytes(data))
        return len(data)


def drop_unwritable_output() -> None:
    """Makes this process's standard streams drop what they cannot write."""
    # If a stream is closed, the next file to be opened would take its number, and its output.
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)
    if sys.stderr is not sys.__stderr__:
        return  # A caller has put its own in their place.
    sys.stdout, sys.stderr = (
        io.TextIOWrapper(
            _Dropping(number, "w", closefd=False), errors="backslashreplace", line_buffering=True
        )
        for number in (1, 2)
    )


class LogStream(io.TextIOBase):
    """Standard error for an event loop, which drops lines rather than wait for a stalled reader."""

    def __init__(self) -> None:
        self._patience_s = _STALLED_S

    def write(self, text: str, /) -> int:
        room = select.poll()
        room.register(2, select.POLLOUT)
        has_room = bool(room.poll(1000 * self._patience_s))
        self._patience_s = _STALLED_S if has_room else 0.0
        return sys.stderr.write(text) if has_room else len(text)
