"""The system calls that Python lacks, or that some builds of it do, such as conda's.

A worker loads this before its program may set variables, so it imports only the standard library.
"""

import ctypes
import errno
import fcntl
import os
import resource
import signal
import struct
from contextlib import suppress

_SET_PARENT_DEATH_SIGNAL = 1
_SET_CHILD_SUBREAPER = 36
_PIDFD_OPEN = 434  # On every architecture. glibc has no wrapper before 2.36.
_MFD_CLOEXEC = 1
_F_SETSIG = 10
_SET_MM, _SET_MM_MAP = 35, 14

_libc = ctypes.CDLL(None, use_errno=True)


def die_with(parent: int) -> None:
    """Has the kernel kill this process when `parent` dies. If that is past, it exits now."""
    _libc.prctl(_SET_PARENT_DEATH_SIGNAL, ctypes.c_ulong(signal.SIGKILL))
    if os.getppid() != parent:
        os._exit(1)


def tie_group(group: int) -> tuple[int, int]:
    """Has the kernel kill a process group when either of the returned descriptors is closed.

    They are closed when this process dies, however it dies. They are the ends of a pipe, and
    each is set to send SIGKILL, in place of SIGIO, on the news that the other end has gone.
    """
    ends = os.pipe()
    for end in ends:
        fcntl.fcntl(end, fcntl.F_SETOWN, -group)
        fcntl.fcntl(end, _F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(end, fcntl.F_SETFL, os.O_ASYNC)
    return ends


def adopt_orphans() -> None:
    """Makes this process the parent of any descendant that loses its own."""
    _libc.prctl(_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))


def set_command_line(line: list[str]) -> bool:
    """Changes what `ps` shows for this process. False if the kernel cannot.

    The call sets all of the bounds of a process's memory, so there must be no other thread.
    """
    text = b"".join(os.fsencode(each) + b"\0" for each in line)
    _libc.malloc.restype = _libc.sbrk.restype = ctypes.c_ulong
    ctypes.memmove(start := _libc.malloc(ctypes.c_size_t(len(text))), text, len(text))
    with open("/proc/self/stat", "rb") as file:
        fields = dict(enumerate(file.read().rpartition(b")")[2].split(), 3))
    *code_and_data, heap, stack = (int(fields[at]) for at in (26, 27, 45, 46, 47, 28))
    environment, same_program = (int(fields[50]), int(fields[51])), struct.pack("Ii", 0, -1)
    bounds = *code_and_data, heap, 0, stack, start, start + len(text), *environment
    layout = (ctypes.c_uint64 * 13)(*bounds, 0, *struct.unpack("Q", same_program))
    call, size, zero = map(ctypes.c_ulong, (_SET_MM_MAP, ctypes.sizeof(layout), 0))
    prctl, layout[5] = _libc.prctl, _libc.sbrk(zero)  # Last, since any `malloc` may move it.
    return not prctl(_SET_MM, call, layout, size, zero)


def pidfd_open(pid: int) -> int:
    """A descriptor that becomes readable when the process ends."""
    return _checked(_libc.syscall(*map(ctypes.c_long, (_PIDFD_OPEN, pid, 0))))


def memfd_create(name: str) -> int:
    """A descriptor of a new, empty file in memory."""
    return _checked(_libc.memfd_create(name.encode(), _MFD_CLOEXEC))


def too_many_files() -> str:
    """What to tell the user about EMFILE, since samestep has raised the soft limit already."""
    return (
        f"too many open files: the hard limit is {resource.getrlimit(resource.RLIMIT_NOFILE)[1]:,} "
        "(`ulimit -Hn`), and each worker, peer and large array takes a few. Raise the limit, or "
        "contribute fewer and larger arrays"
    )


def _checked(result: int) -> int:
    if result < 0:
        code = ctypes.get_errno()
        raise OSError(code, too_many_files() if code == errno.EMFILE else os.strerror(code))
    return result


def trim_heap() -> None:
    """Gives the kernel the freed memory that `malloc` has kept."""
    with suppress(AttributeError):  # Only glibc keeps it, and has this function.
        _libc.malloc_trim(0)
