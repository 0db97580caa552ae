"""One process at a time may use a folder. The kernel lets go of the lock when it dies."""

import fcntl
import os
import time
from pathlib import Path

from samestep.core.errors import UsageError, trying_to
from samestep.system.trusted_files import require_own


def lock_folder(
    folder: Path, refusal: str, *, patience_s: float = 0.0, shared: bool = False
) -> int:
    """Makes the folder if need be, and returns the descriptor that holds the lock.

    If another process holds it for longer than `patience_s`, this raises `UsageError(refusal)`.
    """
    with trying_to(f"use {folder}"):
        folder.mkdir(parents=True, exist_ok=True)
        require_own(folder)
        descriptor = os.open(folder, os.O_RDONLY)
    give_up = time.monotonic() + patience_s
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_UN)  # Tries out the kind of lock that SQLite needs.
        while not _try_lock(descriptor, fcntl.LOCK_SH if shared else fcntl.LOCK_EX):
            if time.monotonic() >= give_up:
                os.close(descriptor)
                raise UsageError(refusal)
            time.sleep(0.01)
    except OSError as error:
        os.close(descriptor)
        raise UsageError(
            f"{folder} is on a file system without file locks ({error.strerror}). Give --dir a "
            "folder on a local disk. A --checkpoint-dir needs no locks"
        ) from None
    return descriptor


def is_locked(path: Path, *, shared: bool = False) -> bool:
    """Whether a live process has locked this for itself alone, or with `shared`, in any way."""
    try:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            return not _try_lock(descriptor, fcntl.LOCK_EX if shared else fcntl.LOCK_SH)
        finally:
            os.close(descriptor)
    except OSError:  # It is missing, or its file system has no locks.
        return False


def _try_lock(descriptor: int, kind: int) -> bool:
    try:
        fcntl.flock(descriptor, kind | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
