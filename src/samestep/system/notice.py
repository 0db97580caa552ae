"""The pipe by which an agent tells its launcher its id, that it is drained, or still ending."""

import os
import struct
from collections.abc import Iterator
from contextlib import suppress

VARIABLE = "SAMESTEP_NOTICE_FD"
_NOTICE = struct.Struct("qq")  # A pid, and an id, `DRAIN` or 0.
DRAIN = -1


class Notice:
    """An agent's end. Make it before any child is started. With no launcher it does nothing."""

    def __init__(self) -> None:
        self._pipe, self._is_drained = os.environ.pop(VARIABLE, None), False

    def of_drain(self) -> None:
        """Call before anyone else can learn of it. If the agent then dies, it is not restarted."""
        if not self._is_drained:
            self.give(DRAIN)
            self._is_drained = True

    def give(self, own_id: int = 0) -> None:
        """With no id, it says that the agent is ending, and must not be killed."""
        if self._pipe is not None:
            with suppress(OSError):
                os.write(int(self._pipe), _NOTICE.pack(os.getpid(), own_id))


def read_notices(pipe: int) -> Iterator[tuple[int, ...]]:
    """The pid and the id of each notice that has come. The pipe must not block."""
    with suppress(BlockingIOError):
        while notices := os.read(pipe, 1024 * _NOTICE.size):
            yield from _NOTICE.iter_unpack(notices)
