"""Hears which files native code opens, since Python's audit hooks hear only Python.

The agent preloads `_opens.c` into its workers. This module imports only the standard library.
"""

import ctypes
import os
from functools import cache
from importlib.util import find_spec

VARIABLE = "LD_PRELOAD"
_AT_FDCWD = -100


@cache
def preloaded() -> str:
    """The variable's value for a worker. The user's libraries come first, as sanitizers must."""
    if {" ", ":"} & set(path := _path()):  # The loader would cut it there.
        path = f"/proc/{os.getpid()}/fd/{os.open(path, os.O_RDONLY)}"
    return ":".join(filter(None, (os.environ.get(VARIABLE), path)))


def hide_from_children() -> None:
    """Undoes `preloaded` in a worker's environment."""
    if users := os.environ.pop(VARIABLE, "").rpartition(":")[0]:
        os.environ[VARIABLE] = users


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
    library = ctypes.CDLL(_path())
    library.samestep_identity.restype = ctypes.c_uint64
    return library


def _path() -> str:
    spec = find_spec("samestep.system._opens")
    assert spec is not None and spec.origin is not None, "samestep's C modules are not built"
    return spec.origin
