"""The pipe by which an agent tells its launcher that it is still ending, and must not be killed."""

import os
import struct
from collections.abc import Iterator
from contextlib import suppress

VARIABLE = "SAMESTEP_NOTICE_FD"
_PID = struct.Struct("i")


class Notice:
    """An agent's end. Make it before any child is started. With no launcher it does nothing."""

    def __init__(self) -> None:
        self._pipe = os.environ.pop(VARIABLE, None)

    def give(self) -> None:
        if self._pipe is not None:
            with suppress(OSError):
                os.write(int(self._pipe), _PID.pack(os.getpid()))


def read_notices(pipe: int) -> Iterator[int]:
    """The pids of the agents that have given notice. Call it when the pipe is readable."""
    return (pid for (pid,) in _PID.iter_unpack(os.read(pipe, 1024 * _PID.size)))
