"""Gives a forked process its own position in each file that it has inherited open for reading.

A fork shares those positions, so one process's `seek` would move another's `read`. Files that are
open only for writing stay shared, so that two processes do not write over each other's lines.
"""

import fcntl
import os
import stat
from contextlib import suppress

_KEPT_FLAGS = os.O_ACCMODE | os.O_APPEND | os.O_DIRECT | os.O_NONBLOCK | os.O_SYNC


def read_offsets() -> dict[int, int]:
    """By descriptor. Call it before the fork, since the parent may move them at once."""
    offsets = {}
    for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - {1, 2}:
        with suppress(OSError):  # It has been closed, or has no position.
            mode, flags = os.fstat(descriptor).st_mode, fcntl.fcntl(descriptor, fcntl.F_GETFL)
            if (stat.S_ISREG(mode) or stat.S_ISBLK(mode)) and flags & os.O_ACCMODE != os.O_WRONLY:
                offsets[descriptor] = os.lseek(descriptor, 0, os.SEEK_CUR)
    return offsets


def unshare_offsets(offsets: dict[int, int]) -> None:
    """Opens each file again under its number. If that is refused, every read of it will fail."""
    for descriptor, offset in offsets.items():
        try:
            flags = fcntl.fcntl(descriptor, fcntl.F_GETFL) & _KEPT_FLAGS
        except OSError:
            continue  # Another thread closed it before the fork.
        try:
            own = os.open(f"/proc/self/fd/{descriptor}", flags)
            os.lseek(own, offset, os.SEEK_SET)
        except OSError:
            own = os.open(os.devnull, os.O_PATH)
        os.dup2(own, descriptor, os.get_inheritable(descriptor))
        os.close(own)
