"""Reads again when a read fails, since a file server may be away for some seconds.

A file that is missing or forbidden from the start is far more often a mistake than an outage, so
that is reported at once, but only until the job is under way. Wrong bytes are never waited for.

Nobody would start a pool again, so there a machine that has served the job waits without limit. If
it alone cannot read, the leader finds it hung. But a path that the program gives, as for an
evaluation, may be wrong at any step, so that is not waited for until it has worked.
"""

import errno
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from contextvars import ContextVar
from threading import Event
from typing import TypeVar

from xxhash import xxh3_64_hexdigest

from samestep.core.errors import DataError
from samestep.system import patience

WRONG_PATH = {errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.EACCES, errno.EPERM, errno.ELOOP}
_TRIES_PER_NOTICE = 240
POOL_VARIABLE = "SAMESTEP_POOL_MACHINE"
NEW, SERVED = "new", "served"
"""What a pool's agent tells each worker of its machine."""
LOADED_VARIABLE = "SAMESTEP_POOL_MANIFESTS"
"""It also tells them what the earlier workers had `loaded` when they called `join`."""

T = TypeVar("T")
under_way = Event()
"""Set in a worker whose job has committed a step, and so has shown its paths to be right."""
loaded: set[str] = set()
"""A digest of the place of each manifest that this process has read."""
_is_of_the_job = ContextVar("is_of_the_job", default=False)


class ReadFailed(DataError):
    """The system could not open or read a file."""

    def __init__(self, message: str, code: int | None = None) -> None:
        super().__init__(message)
        self.errno = code


@contextmanager
def of_the_job() -> Iterator[None]:
    """For reads of the corpus that `join` was given, and of its manifest."""
    token = _is_of_the_job.set(True)
    try:
        yield
    finally:
        _is_of_the_job.reset(token)


@contextmanager
def of_manifest(place: str) -> Iterator[None]:
    """A manifest that an earlier worker has read before `join` counts as the job's."""
    digest = xxh3_64_hexdigest(os.fsencode(place))
    with of_the_job() if digest in os.environ.get(LOADED_VARIABLE, "").split() else nullcontext():
        yield
    loaded.add(digest)


def retrying(read: Callable[[], T], *, worked_before: bool = False) -> T:
    """Call `read` until it no longer raises `ReadFailed`, or the time is up."""
    for count in patience.tries():
        try:
            return read()
        except ReadFailed as error:
            failure, is_awaited = str(error), _is_awaited(error, worked_before=worked_before)
            if error.errno in WRONG_PATH and not (worked_before or under_way.is_set()):
                break
            if not count:
                notice = f"retrying for up to {patience.PATIENCE_S:g} s: {error}"
                print(f"samestep: {notice}", file=sys.stderr)
    if is_awaited:
        for count in patience.tries(for_ever=True):
            if not count % _TRIES_PER_NOTICE:  # A preparer that stays silent is taken for hung.
                print(f"samestep: the pool waits for its corpus: {failure}", file=sys.stderr)
            try:
                return read()
            except ReadFailed as error:
                failure = str(error)
                if not _is_awaited(error, worked_before=worked_before):
                    break
    raise DataError(failure)


def _is_awaited(error: ReadFailed, *, worked_before: bool) -> bool:
    machine = os.environ.get(POOL_VARIABLE)
    if machine == SERVED:
        return worked_before or _is_of_the_job.get() or error.errno not in WRONG_PATH
    return machine == NEW and worked_before and under_way.is_set()
