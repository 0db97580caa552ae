"""Ends a sound worker while its job goes on, as the self-test does.

The program's `finally` blocks and exit handlers must not run, since they may remove what the other
ranks still use. But only they can finish what it is writing. So a worker that has a file open for
writing says so, and is not restarted.
"""

import gc
import io
import os
import stat
import sys
from contextlib import suppress
from typing import Any, NoReturn

from samestep.state.outside.kinds import living
from samestep.system.written_files import written_files


def exit_quietly(code: int) -> NoReturn:
    for stream in sys.stdout, sys.stderr:
        with suppress(Exception):
            stream.flush()
    os._exit(code)


def would_spoil_a_file() -> bool:
    if written_files():
        return True
    gc.unfreeze()  # The collector lists nothing that is frozen.
    return any(map(_writes_elsewhere, living(_may_write_elsewhere)))


def _may_write_elsewhere(kind: type) -> bool:
    bases = type.__getattribute__(kind, "__mro__")
    return kind is io.BufferedWriter or (io.IOBase in bases and io.TextIOBase not in bases)


def _writes_elsewhere(stream: Any) -> bool:
    """To a file by way of another process, as with `gzip`, or in a store, as with fsspec."""
    with suppress(Exception):
        if stream.closed or not stream.writable():
            return False
        try:
            descriptor = stream.fileno()
        except OSError:
            return True
        return descriptor not in (1, 2) and stat.S_ISFIFO(os.fstat(descriptor).st_mode)
    return False
