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


def hang_up(kept: int) -> None:
    """Keeps this process from getting the answer to another's request, except over `kept`.

    Here alone, each inherited connection looks as if its peer had left, and most clients then
    connect anew. A socket for datagrams is replaced by a like one, and a pipe cannot be read.
    """
    timeout = socket.getdefaulttimeout()
    socket.setdefaulttimeout(None)  # With one, looking at a socket would change its shared mode.
    spared = {_identity(each) for each in (1, 2, kept)}
    for descriptor in _descriptors():
        with suppress(OSError):  # It has been closed, or is of another kind.
            if _identity(descriptor) not in spared and (own := _stand_in(descriptor)) is not None:
                os.set_blocking(own, os.get_blocking(descriptor))
                os.dup2(own, descriptor, os.get_inheritable(descriptor))
                os.close(own)
    socket.setdefaulttimeout(timeout)


def _stand_in(descriptor: int) -> int | None:
    if stat.S_ISFIFO(os.fstat(descriptor).st_mode):
        is_read = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY
        return os.open(os.devnull, os.O_WRONLY) if is_read else None
    shared = socket.socket(fileno=descriptor)
    try:
        if shared.family not in (socket.AF_INET, socket.AF_INET6, socket.AF_UNIX):
            return None
        if shared.type is socket.SOCK_DGRAM:
            with suppress(OSError):  # Its peer may have no address.
                return _like(shared)
        dead, peer = socket.socketpair()
        peer.close()
        return dead.detach()
    finally:
        shared.detach()


def _like(shared: socket.socket) -> int:
    with socket.socket(shared.family, shared.type, shared.proto) as own:
        if own.family is socket.AF_UNIX:
            own.bind("")  # Linux picks an address.
        try:
            peer = shared.getpeername()
        except OSError:
            return own.detach()
        own.connect(peer)
        return own.detach()


def _identity(descriptor: int) -> str:
    return os.path.realpath(f"/proc/self/fd/{descriptor}")


def _descriptors() -> set[int]:
    """All that are open, apart from those of the output."""
    return set(map(int, os.listdir("/proc/self/fd"))) - {1, 2}
