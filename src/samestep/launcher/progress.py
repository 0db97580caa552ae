"""The progress of a run, on standard error: a live line on a terminal, plain lines elsewhere."""

import asyncio
import logging
import math
import os
import re
import sys
import time
from contextlib import suppress
from datetime import timedelta

from rich.console import Console, Group
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from samestep.core.messages.status import Status
from samestep.system.streams import LogStream

_LINE_EVERY_S = 10.0
_REDRAWN = re.compile(rb"(?m)^.*\r(?=[^\r\n])")  # The part of a line that a later part overwrites.


def headline(status: Status) -> str:
    """Such as `step 120/500, 31.2 steps/s, 0:00:12 left`."""
    total = "" if status.total_steps is None else f"/{status.total_steps:,}"
    parts = [f"step {status.committed_steps:,}{total}"]
    if status.state == "replaying":
        parts.append(f"replaying step {status.step:,}")
    if status.waiting_for:
        parts.append(f"waiting for {status.waiting_for}")
    elif status.state == "running" and status.steps_per_s and status.total_steps is not None:
        rate = status.steps_per_s
        left_s = max(status.total_steps - status.committed_steps, 0) / rate
        parts.append(f"{rate:,.0f} steps/s" if rate >= 100 else f"{rate:.3g} steps/s")
        parts.append(f"{timedelta(seconds=round(min(left_s, 1e10)))} left")
    return ", ".join(parts)


class Progress:
    """Writes a line of progress now and then, which suits a log file.

    Child processes write straight to this process's own output and error streams.
    """

    # The descriptors for the children's output and errors. None means that they inherit ours.
    streams: tuple[int | None, int | None] = None, None

    def __init__(self, *, silent: bool = False) -> None:
        self._due = math.inf if silent else time.monotonic() + _LINE_EVERY_S / 2
        self._stream = LogStream()

    @staticmethod
    def open() -> "Progress":
        console = Console(stderr=True)
        return _Bar(console) if sys.stderr.isatty() and console.is_interactive else Progress()

    def show(self, status: Status) -> None:
        self.wait(headline(status))

    def wait(self, reason: str) -> None:
        if time.monotonic() >= self._due:
            self._due = time.monotonic() + _LINE_EVERY_S
            self._stream.write(f"samestep: {reason}\n")

    def close(self) -> None:
        pass


class _Bar(Progress):
    """A live progress bar, for a terminal.

    Whatever the children would write to the terminal comes through one pipe instead, so that it can
    be printed above the bar. An unfinished line, such as the program's own bar, stays live too.
    """

    def __init__(self, console: Console) -> None:
        self._pipe, inlet = os.pipe()
        self.streams = inlet if sys.stdout.isatty() else None, inlet
        self._unfinished = b""
        self._own: Table | Text = Text()
        self._live = Live(console=console, auto_refresh=False, transient=True)
        self._live.start()
        for handler in logging.getLogger().handlers:
            if isinstance(handler, logging.StreamHandler):
                handler.setStream(sys.stderr)  # `Live` has just replaced sys.stderr.
        os.set_blocking(self._pipe, False)
        asyncio.get_running_loop().add_reader(self._pipe, self._relay)

    def show(self, status: Status) -> None:
        row = Table.grid(padding=(0, 1))
        bar = ProgressBar(status.total_steps or 1, status.committed_steps, width=24)
        row.add_row(bar, Text(headline(status)))
        self._own = row
        self._draw()

    def wait(self, reason: str) -> None:
        self._own = Text(reason)
        self._draw()

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._pipe)
        self._relay()
        self._live.stop()

    def _relay(self) -> None:
        with suppress(BlockingIOError):
            data = self._unfinished + os.read(self._pipe, 1 << 20)
            lines, newline, self._unfinished = _REDRAWN.sub(b"", data).rpartition(b"\n")
            self._draw()
            if newline:
                self._live.console.out(lines.decode(errors="replace"), highlight=False)

    def _draw(self) -> None:
        theirs = Text.from_ansi(self._unfinished.decode(errors="replace").rstrip(), no_wrap=True)
        self._live.update(Group(theirs, self._own) if theirs else self._own, refresh=True)
