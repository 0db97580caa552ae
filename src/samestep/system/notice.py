"""The pipe by which an agent tells its launcher its id, and later that it is still ending."""

import os
import struct
from collections.abc import Iterator
from contextlib import suppress

VARIABLE = "SAMESTEP_NOTICE_FD"
_NOTICE = struct.Struct("qq")  # A pid, and an id or 0.


class Notice:
    """An agent's end. Make it before any child is started. With no launcher it does nothing."""

    def __init__(self) -> None:
        self._pipe = os.environ.pop(VARIABLE, None)

    def give(self, own_id: int = 0) -> None:
        """With no id, it says that the agent is ending, and must not be killed."""
        if self._pipe is not None:
            with suppress(OSError):
                os.write(int(self._pipe), _NOTICE.pack(os.getpid(), own_id))


def read_notices(pipe: int) -> Iterator[tuple[int, ...]]:
    """The pid and the id of each notice. Call it when the pipe is readable."""
    return _NOTICE.iter_unpack(os.read(pipe, 1024 * _NOTICE.size))
