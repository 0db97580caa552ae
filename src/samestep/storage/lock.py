"""One process at a time may use a folder. The kernel lets go of the lock when it dies."""

import fcntl
import os
from pathlib import Path

from samestep.core.errors import DataError, UsageError


def lock_folder(folder: Path, role: str) -> int:
    """Makes the folder if need be, and returns the descriptor that holds the lock."""
    try:
        folder.mkdir(parents=True, exist_ok=True)
        descriptor = os.open(folder, os.O_RDONLY)
    except OSError as error:
        raise DataError(f"cannot use {folder}: {error.strerror}") from error
    if not try_lock(descriptor, fcntl.LOCK_EX):
        os.close(descriptor)
        raise UsageError(f"{folder} is in use by another {role}; give each one a folder of its own")
    return descriptor


def try_lock(descriptor: int, kind: int) -> bool:
    try:
        fcntl.flock(descriptor, kind | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
