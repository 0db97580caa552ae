"""Keeps forked processes from reading through one another's files and connections.

A fork shares the position in each open file, so one process's `seek` would move another's `read`.
A file that is being written must keep one position, or processes would write over each other. So it
stays shared if it is write-only or still empty, and is otherwise only readable, unless it appends.
"""

import fcntl
import os
import socket
import stat
from contextlib import suppress

_KEPT_FLAGS = os.O_ACCMODE | os.O_APPEND | os.O_DIRECT | os.O_NONBLOCK | os.O_SYNC


def read_offsets() -> dict[int, int]:
    """By descriptor. Call it before the fork, since the parent may move them at once."""
    offsets = {}
    for descriptor in _descriptors():
        with suppress(OSError):  # It has been closed, or has no position.
            status = os.fstat(descriptor)
            access = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE
            is_file = stat.S_ISREG(status.st_mode)
            is_output = access == os.O_WRONLY or (access == os.O_RDWR and not status.st_size)
            if (is_file and not is_output) or stat.S_ISBLK(status.st_mode):
                offsets[descriptor] = os.lseek(descriptor, 0, os.SEEK_CUR)
    return offsets


def unshare_offsets(offsets: dict[int, int]) -> None:
    """Opens each file again under its number. If that is refused, every read of it will fail."""
    for descriptor, offset in offsets.items():
        try:
            flags = fcntl.fcntl(descriptor, fcntl.F_GETFL) & _KEPT_FLAGS
        except OSError:
            continue  # Another thread closed it before the fork.
        if not flags & os.O_APPEND:
            flags &= ~os.O_ACCMODE
        try:
            own = os.open(f"/proc/self/fd/{descriptor}", flags)
            os.lseek(own, offset, os.SEEK_SET)
        except OSError:
            own = os.open(os.devnull, os.O_PATH)
        os.dup2(own, descriptor, os.get_inheritable(descriptor))
        os.close(own)


def hang_up() -> None:
    """Makes each inherited TCP connection look, in this process alone, as if its peer had left.

    Otherwise one process could get the answer to another's request. Most clients then connect anew.
    """
    timeout = socket.getdefaulttimeout()
    socket.setdefaulttimeout(None)  # With one, looking at a socket would change its shared mode.
    dead, peer = socket.socketpair()
    peer.close()
    with dead:
        for descriptor in _descriptors():
            with suppress(OSError):
                if _is_tcp(descriptor):
                    os.dup2(dead.fileno(), descriptor, os.get_inheritable(descriptor))
    socket.setdefaulttimeout(timeout)


def _is_tcp(descriptor: int) -> bool:
    """Raises OSError if it is no socket."""
    probe = socket.socket(fileno=descriptor)
    try:
        return probe.getsockopt(socket.SOL_SOCKET, socket.SO_PROTOCOL) == socket.IPPROTO_TCP
    finally:
        probe.detach()


def _descriptors() -> set[int]:
    """All that are open, apart from those of the output."""
    return set(map(int, os.listdir("/proc/self/fd"))) - {1, 2}
