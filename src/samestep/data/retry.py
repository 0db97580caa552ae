"""Reads again when a read fails, since a file server may be away for some seconds.

A file that is missing or forbidden from the start is far more often a mistake than an outage, so
that is reported at once. Wrong bytes are never waited for.
"""

import errno
import sys
import time
from collections.abc import Callable
from typing import TypeVar

from samestep.core.errors import DataError

PATIENCE_S = 15.0
"""Well below the job's default deadline, so that a rank reports the file before it seems hung."""
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.05, 1.0
WRONG_PATH = {errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.EACCES, errno.EPERM, errno.ELOOP}

T = TypeVar("T")


class ReadFailed(DataError):
    """The system could not open or read a file."""

    def __init__(self, message: str, code: int | None = None) -> None:
        super().__init__(message)
        self.errno = code


def retrying(read: Callable[[], T], *, worked_before: bool = False) -> T:
    """Call `read` until it no longer raises `ReadFailed`, or the time is up."""
    give_up, pause_s = time.monotonic() + PATIENCE_S, FIRST_PAUSE_S
    while True:
        try:
            return read()
        except ReadFailed as error:
            if (error.errno in WRONG_PATH and not worked_before) or time.monotonic() >= give_up:
                raise DataError(str(error)) from None
            if pause_s == FIRST_PAUSE_S:
                print(f"samestep: retrying for up to {PATIENCE_S:g} s: {error}", file=sys.stderr)
        time.sleep(pause_s)
        pause_s = min(2 * pause_s, LONGEST_PAUSE_S)
