"""The progress of a run, on standard error: a live line on a terminal, plain lines elsewhere."""

import math
import time
from datetime import timedelta

from samestep.core.messages.status import Status
from samestep.system.streams import LogStream

_LINE_EVERY_S = 10.0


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

    def show(self, status: Status) -> None:
        self.wait(headline(status))

    def wait(self, reason: str) -> None:
        if time.monotonic() >= self._due:
            self._due = time.monotonic() + _LINE_EVERY_S
            self._stream.write(f"samestep: {reason}\n")

    def close(self) -> None:
        pass


class UntilJoined(Progress):
    """Says only why a machine has yet to hear from a leader."""

    def show(self, status: Status) -> None:
        self._due = math.inf
