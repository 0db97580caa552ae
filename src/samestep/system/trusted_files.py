"""Keeps another user's folder from steering a job, and a planted link from steering a write."""

import errno
import os
from contextlib import suppress
from pathlib import Path

from samestep.core.errors import UsageError


def require_own(*paths: Path) -> None:
    """Each that exists must be this user's or root's, and so must a link that leads to it."""
    for path in paths:
        for status in os.lstat, os.stat:
            with suppress(OSError):  # Whoever uses it says what is wrong.
                if (owner := status(path).st_uid) not in (0, os.geteuid()):
                    raise UsageError(
                        f"{path} belongs to another user (id {owner}), who could steer the job "
                        "through it. Act as that user, or give --dir a folder of your own"
                    )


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
