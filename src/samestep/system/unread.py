"""The output that a stream's reader had yet to take when an agent ended, in a memory file.

The command that the user ran writes it out last, when its wait holds up no job and no folder.
"""

import fcntl
import os
import struct
from functools import cache

from samestep.system.linux import memfd_create
from samestep.system.streams import write_or_drop

VARIABLE = "SAMESTEP_UNREAD_FD"
_HEAD = struct.Struct("ii")  # The stream's descriptor, and the text's length.


def own_file() -> int:
    return _file_of(os.getpid())


def inherited_file() -> int:
    """The launcher's, or else this process's own. Call it before any child is started."""
    return int(os.environ.pop(VARIABLE, None) or own_file())


def keep(file: int, stream: int, text: bytes) -> None:
    os.write(file, _HEAD.pack(stream, len(text)) + text)


def deliver() -> None:
    """Writes out what has been kept in this process's file, however long its reader takes."""
    file, at = own_file(), 0
    while head := os.pread(file, _HEAD.size, at):
        stream, length = _HEAD.unpack(head)
        write_or_drop(stream, os.pread(file, length, at + _HEAD.size))
        at += _HEAD.size + length
    os.ftruncate(file, 0)


@cache
def _file_of(pid: int) -> int:
    file = memfd_create("unread")
    fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
    return file
