"""Keeps another user's folder from steering a job, and a planted link from steering a write."""

import errno
import os
import tempfile
from contextlib import suppress
from pathlib import Path

from samestep.core.errors import UsageError


def require_own(*paths: Path, option: str = "--dir") -> None:
    """Each that exists must be this user's or root's, and so must a link that leads to it."""
    for path in paths:
        for each in path, Path(os.path.realpath(path)):
            with suppress(OSError):  # Whoever uses it says what is wrong.
                owner = each.lstat().st_uid
                if owner not in (0, os.geteuid()) and owner != _owner_of_new_files(each):
                    raise UsageError(
                        f"{path} belongs to another user (id {owner}), who could steer the job "
                        f"through it. Act as that user, or give {option} a folder of your own"
                    )


def _owner_of_new_files(path: Path) -> int | None:
    """Who this user is on that file system. NFS with `root_squash` and CIFS show another id."""
    folder = path if path.is_dir() and not path.is_symlink() else path.parent
    with suppress(OSError), tempfile.TemporaryFile(dir=folder) as probe:
        return os.fstat(probe.fileno()).st_uid
    return None


def keep_readers_out(descriptor: int) -> None:
    """Lets only those who may write to a file open it, since a reader can hold a lock on it."""
    writers = os.fstat(descriptor).st_mode & 0o222
    with suppress(OSError):  # Some file systems have no modes.
        os.fchmod(descriptor, writers | writers << 1)


def refuse_links(*paths: Path) -> None:
    for path in filter(Path.is_symlink, paths):
        raise UsageError(f"{path} is a symbolic link, and samestep writes through none: remove it")


def open_no_link(path: str | Path, flags: int, mode: int = 0o666) -> int:
    """Like `os.open`, for a file with a fixed name. It also serves as the `opener` of `open`."""
    try:
        return os.open(path, flags | os.O_NOFOLLOW, mode)
    except OSError as error:
        if error.errno == errno.ELOOP:
            error.strerror = f"{path} is a symbolic link"
        raise
