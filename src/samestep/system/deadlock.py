"""Shows from outside that a process will wait for ever.

Only a thread of the same process can end a wait on a private futex with no time-out, such as one
for a `threading.Lock`. So if all threads are in such waits at one moment, none will run again.
"""

import os
from pathlib import Path

_FUTEX = {"x86_64": "202", "aarch64": "98"}.get(os.uname().machine)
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
