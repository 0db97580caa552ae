"""The progress of a run, as a live line on a terminal."""

import asyncio
import logging
import os
import re
import sys
from contextlib import suppress

from rich.console import Console, Group
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from samestep.core.messages.status import Status
from samestep.launcher.progress import Progress, headline

_REDRAWN = re.compile(rb"(?m)^.*\r(?=[^\r\n])")  # The part of a line that a later part overwrites.


def open_bar() -> Progress:
    console = Console(stderr=True)
    return Bar(console) if console.is_interactive else Progress()


class Bar(Progress):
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
