"""Records who owns a folder, in a small file inside it. Only the first claim counts."""

import errno
import os
import secrets
import time
from contextlib import suppress

from samestep.core.errors import UsageError, trying_to
from samestep.system.anchors import anchor, making
from samestep.system.atomic import sync_name, write_durably
from samestep.system.paths import Location
from samestep.system.stores import Url

_PATIENCE_S = 2.0  # How long a process that has made the file gets to write its id in it.


class FolderClaim:
    """Every method may block, and may raise OSError."""

    def __init__(self, folder: Location) -> None:
        self.path = folder / "samestep.job"

    def owner(self) -> int:
        """Zero if the folder is free."""
        try:
            return int(self.path.read_bytes(), 16)
        except (FileNotFoundError, NotADirectoryError, ValueError):
            return 0

    def make(self, owner: int) -> int:
        """Returns the folder's owner, which is not `owner` if another claim came first."""
        content, give_up = b"%016x\n" % owner, float("inf")
        while True:
            is_late = time.monotonic() > give_up
            if found := self.owner():
                return found
            if is_late:  # Whoever made the file died before writing it.
                write_durably(self.path, content)
            elif not create_new(self.path, content):
                give_up = min(give_up, time.monotonic() + _PATIENCE_S)
                time.sleep(0.02)


def claim_shared(folder: Location, job: int) -> None:
    """Call before writing or deleting there. Raises `UsageError` if it is another job's."""
    with trying_to(f"write to {folder}"):
        _require_owner(folder, FolderClaim(folder).make(job), job)


def require_unclaimed(folder: Location, job: int) -> None:
    """The same, but a free folder stays free."""
    with trying_to(f"read {folder}"):
        if owner := (claim := FolderClaim(folder)).owner():
            _require_owner(folder, owner, job)
            anchor(folder, claim.path)  # Between two runs it has no token.


def _require_owner(folder: Location, owner: int, job: int) -> None:
    if owner != job:
        raise UsageError(
            f"the shared folder {folder} belongs to another job ({owner:x}). "
            "Nothing in it was changed. Give each job a --checkpoint-dir of its own"
        )


def require_exclusive_writes(folder: Location) -> None:
    """Raises `UsageError` for a store that takes a conditional write and ignores the condition."""
    if isinstance(folder, Url):
        probe = folder / f"samestep.probe-{secrets.token_hex(8)}"
        is_ignored = create_new(probe, b"first\n") and create_new(probe, b"second\n")
        with suppress(OSError):
            probe.unlink()
        if is_ignored:
            raise _lacks_conditions(folder, "it has written over an object that exists")


def _lacks_conditions(folder: Url, sign: object) -> UsageError:
    return UsageError(
        f"the store of {folder} lacks conditional writes (If-None-Match), which keep two jobs out "
        f"of one folder: {sign}. Use another store, or a folder"
    )


def create_new(path: Location, content: bytes) -> bool:
    """Returns False if the file exists. This works on every shared file system, unlike links."""
    try:
        if isinstance(path, Url):
            path.write(content, exclusive=True)
            return True
        with making(path):
            file = path.open("xb", buffering=0)
    except FileExistsError:
        return False
    except OSError as error:
        if isinstance(path, Url) and error.errno == errno.ENOSYS:
            raise _lacks_conditions(path.parent, error.strerror) from None
        raise
    try:
        with file:
            file.write(content)
            os.fsync(file.fileno())
    except OSError:
        path.unlink()
        raise
    sync_name(path)
    return True
