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
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise UsageError(
            f"{folder} is in use by another {role}; give each one a folder of its own"
        ) from None
    return descriptor
