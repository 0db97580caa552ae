"""Reads again when a read fails, since a file server may be away for some seconds.

A file that is missing or forbidden from the start is far more often a mistake than an outage, so
that is reported at once, but only until the job is under way. Wrong bytes are never waited for.
"""

import errno
import sys
from collections.abc import Callable
from threading import Event
from typing import TypeVar

from samestep.core.errors import DataError
from samestep.system import patience

WRONG_PATH = {errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.EACCES, errno.EPERM, errno.ELOOP}

T = TypeVar("T")
under_way = Event()
"""Set in a worker whose job has committed a step, and so has shown its paths to be right."""


class ReadFailed(DataError):
    """The system could not open or read a file."""

    def __init__(self, message: str, code: int | None = None) -> None:
        super().__init__(message)
        self.errno = code


def retrying(read: Callable[[], T], *, worked_before: bool = False) -> T:
    """Call `read` until it no longer raises `ReadFailed`, or the time is up."""
    for count in patience.tries():
        try:
            return read()
        except ReadFailed as error:
            failure = str(error)
            if error.errno in WRONG_PATH and not (worked_before or under_way.is_set()):
                break
            if not count:
                notice = f"retrying for up to {patience.PATIENCE_S:g} s: {error}"
                print(f"samestep: {notice}", file=sys.stderr)
    raise DataError(failure)
