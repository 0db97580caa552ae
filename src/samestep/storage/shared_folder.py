"""A shared checkpoint folder serves one job, and one set of machines at a time.

A file that names the job keeps other jobs out for good. A lock keeps a second start from taking up
the history of a job that is still running, and so becoming that job too.
"""

import fcntl
import os
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from samestep.core.errors import DataError, UsageError, trying_to
from samestep.storage.archive import Archive
from samestep.storage.checkpoints import Checkpoints
from samestep.storage.claims import FolderClaim
from samestep.system.paths import Location
from samestep.system.stores import Url

_LOCK = "samestep.lock"
_PATIENCE_S = 3.0  # A killed job takes a moment to release its lock.


def claim_shared(folder: Location, job: int) -> None:
    """Call before writing or deleting there. Raises `UsageError` if it is another job's."""
    with trying_to(f"write to {folder}"):
        owner = FolderClaim(folder).make(job)
    if owner != job:
        raise UsageError(
            f"the shared folder {folder} belongs to another job ({owner:x}, and this is {job:x}). "
            "Nothing in it was changed. Give each job a --checkpoint-dir of its own"
        )


def occupy_shared(folder: Location, coordinators: Iterable[str]) -> None:
    """Holds the folder for these coordinators, until the last of them has ended.

    In an object store, or where there are no locks or no right to write, this does nothing.
    """
    if isinstance(folder, Url):
        return
    ours, give_up = ",".join(sorted(coordinators)).encode(), time.monotonic() + _PATIENCE_S
    with suppress(OSError):
        folder.mkdir(parents=True, exist_ok=True)
        lock = os.open(folder / _LOCK, os.O_RDWR | os.O_CREAT, 0o666)
        while (theirs := _enter(folder, lock, ours)) != ours:
            fcntl.lockf(lock, fcntl.LOCK_UN)
            if time.monotonic() > give_up:
                os.close(lock)
                raise UsageError(
                    f"the shared folder {folder} is in use by a running job, whose coordinators "
                    f"are {theirs.decode(errors='replace')}. Stop it, or give this one a "
                    f"--checkpoint-dir of its own. If those machines are gone, delete {_LOCK} there"
                )
            time.sleep(0.05)


def _enter(folder: Path, lock: int, ours: bytes) -> bytes:
    """Takes a shared lock, and returns the coordinators that are named in the lock's file.

    The first process to take the lock writes its own coordinators there.
    """
    try:
        fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except (BlockingIOError, PermissionError):
        pass
    else:
        try:
            os.pwrite(lock, ours, 0)
            os.ftruncate(lock, len(ours))
            os.fsync(lock)
            _free_if_unused(folder)
        except OSError:
            os.close(lock)
            raise
    # Unlike `flock`, `lockf` turns an exclusive lock into a shared one without letting go of it.
    fcntl.lockf(lock, fcntl.LOCK_SH)
    return os.pread(lock, 4096, 0)


def _free_if_unused(folder: Path) -> None:
    """Removes the claim of a job that died before it stored anything to continue from."""
    with suppress(DataError):
        steps = (step for step, _ in Checkpoints([folder]).paths())
        if not Archive(folder).segments() and not any(steps):
            FolderClaim(folder).path.unlink(missing_ok=True)
