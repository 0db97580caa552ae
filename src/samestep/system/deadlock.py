"""Shows from outside that a process will wait for ever.

Only a thread of the same process can end a wait on a private futex with no time-out, such as one
for a `threading.Lock`. So if all threads are in such waits at one moment, none will run again.

A process that polls gives no such proof. It can only be seen to have cut itself off for long.
"""

import os
import time
from pathlib import Path

from samestep.system.effort import bytes_moved, work_s

_FUTEX = {"x86_64": "202", "aarch64": "98"}.get(os.uname().machine)
# nanosleep and clock_nanosleep
_SLEEPS = {"x86_64": ("35", "230"), "aarch64": ("101", "115")}.get(os.uname().machine, ())
_PRIVATE_WAITS = {0x80, 0x89, 0x189}  # FUTEX_WAIT, and FUTEX_WAIT_BITSET on either clock.


def endless_waits(pid: int) -> list[str] | None:
    """A mark for each thread that changes whenever it runs, or None unless all wait like that.

    Threads are read one by one, so it takes two equal answers to prove a deadlock.
    """
    marks = []
    try:
        for thread in sorted(Path(f"/proc/{pid}/task").iterdir()):
            number, *arguments = (thread / "syscall").read_text().split()
            if number != _FUTEX:
                return None
            operation, timeout = int(arguments[1], 16), int(arguments[3], 16)
            status = (thread / "status").read_bytes()
            if operation not in _PRIVATE_WAITS or timeout or b"\nState:\tS" not in status:
                return None
            switches = [line for line in status.splitlines() if b"ctxt_switches" in line]
            marks.append(f"{thread.name} {switches}")
    except OSError:
        return None
    return marks


class Seclusion:
    """How long a process has not read, written or computed, nor waited for any other process."""

    def __init__(self, pid: int) -> None:
        self._pid, self._since = pid, time.monotonic()
        self._bytes, self._work_s = -1, 0.0

    def measure_s(self) -> float:
        """Call it now and then, since it sees only the present waits."""
        now = time.monotonic()
        try:
            threads = Path(f"/proc/{self._pid}/task").iterdir()
            calls = [(each / "syscall").read_text().split() for each in threads]
            moved, worked_s = bytes_moved(str(self._pid)), work_s(self._pid)
        except (OSError, IndexError):
            self._since = now
            return 0.0
        is_idle = moved == self._bytes and worked_s - self._work_s < now - self._since
        if not (is_idle and all(map(_is_within, calls))):
            self._since, self._bytes, self._work_s = now, moved, worked_s
        return now - self._since


def _is_within(call: list[str]) -> bool:
    number, *arguments = call
    is_private = number == _FUTEX and int(arguments[1], 16) in _PRIVATE_WAITS
    return is_private or number in ("running", *_SLEEPS)
