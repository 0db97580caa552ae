"""Hears which files native code opens, since Python's audit hooks hear only Python.

The agent preloads `_opens.c` into its workers. See `preloads`.
"""

import ctypes
import os
from functools import cache

from samestep.system.preloads import path_of

_AT_FDCWD = -100


def listen(*, read_log: int, write_log: int) -> None:
    _library().samestep_listen(read_log, write_log)


def ignore_reads() -> None:
    _library().samestep_ignore_reads()


def ignore_next() -> None:
    """This thread's next `open` or `rename` is Python's."""
    _library().samestep_ignore_next()


def identity(path: str) -> int:
    """A number that follows a file through renames, or 0 if there is no such file."""
    return int(_library().samestep_identity(_AT_FDCWD, os.fsencode(path)))


@cache
def _library() -> ctypes.CDLL:
    library = ctypes.CDLL(path_of("_opens"))
    library.samestep_identity.restype = ctypes.c_uint64
    return library
