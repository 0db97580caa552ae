"""One process at a time may use a folder. The kernel lets go of the lock when it dies.

Whoever can open something can lock it, so the lock is on a private folder inside. A file would not
do: on NFS its lock outlives a machine that has died.
"""

import fcntl
import os
import time
from contextlib import suppress
from pathlib import Path

from samestep.core.errors import UsageError, trying_to
from samestep.system.trusted_files import refuse_links, require_own

_PRIVATE = ".lock"


def lock_folder(
    folder: Path, refusal: str, *, patience_s: float = 0.0, shared: bool = False
) -> int:
    """Makes the folder if need be, and returns the descriptor that holds the lock.

    If another process holds it for longer than `patience_s`, this raises `UsageError(refusal)`.
    """
    give_up, private = time.monotonic() + patience_s, folder / _PRIVATE

    def wait() -> None:
        if time.monotonic() >= give_up:
            raise UsageError(refusal)
        time.sleep(0.01)

    with trying_to(f"use {folder}"):
        folder.mkdir(parents=True, exist_ok=True)
        require_own(folder, private)
        refuse_links(private)
        while not private.exists() and is_locked(folder):  # By an earlier release.
            wait()
        make_lock(folder)
        descriptor = os.open(private, os.O_RDONLY)
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_UN)  # Tries out the kind of lock that SQLite needs.
        while not _try_lock(descriptor, fcntl.LOCK_SH if shared else fcntl.LOCK_EX):
            wait()
    except UsageError:
        os.close(descriptor)
        raise
    except OSError as error:
        os.close(descriptor)
        raise UsageError(
            f"{folder} is on a file system without file locks ({error.strerror}). Give --dir a "
            "folder on a local disk. A --checkpoint-dir needs no locks"
        ) from None
    return descriptor


def private_folder(folder: Path) -> Path:
    return folder / _PRIVATE


def make_lock(folder: Path) -> None:
    """From now on, no lock on the folder itself is taken for that of an earlier release's job."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / _PRIVATE).mkdir(0o700, exist_ok=True)


def show_lock(folder: Path) -> None:
    """Tells other users' `is_locked`, until this process ends, that the folder is in use."""
    with suppress(OSError):
        _try_lock(os.open(folder, os.O_RDONLY), fcntl.LOCK_EX)


def is_locked(path: Path, *, shared: bool = False) -> bool:
    """Whether a live process has locked this for itself alone, or with `shared`, in any way."""
    try:
        try:
            descriptor = os.open(path / _PRIVATE, os.O_RDONLY)
        except (FileNotFoundError, PermissionError) as error:
            if isinstance(error, FileNotFoundError) and not _is_earlier_releases(path):
                return False
            descriptor = os.open(path, os.O_RDONLY)
        try:
            return not _try_lock(descriptor, fcntl.LOCK_EX if shared else fcntl.LOCK_SH)
        finally:
            os.close(descriptor)
    except OSError:  # It is missing, or its file system has no locks.
        return False


def _is_earlier_releases(folder: Path) -> bool:
    """Releases up to 0.3.0 lock the folder itself: a run's, a coordinator's or an agent's."""
    names = set(os.listdir(folder))
    is_agents = "checkpoints" in names and "history" not in names
    return is_agents or not names.isdisjoint(("run.json", "ledger.sqlite"))


def _try_lock(descriptor: int, kind: int) -> bool:
    try:
        fcntl.flock(descriptor, kind | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
