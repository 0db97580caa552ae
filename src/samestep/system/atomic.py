"""Writing a file so that it appears whole or not at all, even through a power cut.

Everything here raises OSError.
"""

import errno
import os
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from uuid import uuid4

from samestep.system.anchors import making
from samestep.system.stores import Url

_SYNCED_BYTES = 8 << 20


@contextmanager
def replacing(path: Path, *, hidden: bool = False) -> Iterator[Path]:
    """Gives the name of a draft to write, which then takes the place of `path`.

    Only a killed process leaves its draft behind. `hidden` keeps that out of a folder's listing.
    """
    draft = path.with_name(f"{'.' * hidden}{path.name}.{uuid4().hex}.draft")
    try:
        yield draft
        _sync(draft)
        _rename(draft, path)
    finally:
        draft.unlink(missing_ok=True)


def write_durably(
    path: Path | Url, *parts: bytes | memoryview, with_name: bool = True, is_private: bool = False
) -> None:
    """Makes the folder if need be. When this returns, the file survives a power loss.

    It syncs a piece at a time, since a commit on the same disk waits for a sync that is under way.
    Without `with_name`, the caller must call `sync_name`, once for many files.
    """
    if isinstance(path, Url):
        path.write(b"".join(parts))
        return
    opener = partial(os.open, mode=0o600 if is_private else 0o666)
    with making(path), replacing(path) as draft, open(draft, "wb", opener=opener) as file:
        synced = 0
        for part in parts:
            for start in range(0, len(part), _SYNCED_BYTES):
                if file.tell() - synced >= _SYNCED_BYTES:
                    os.fdatasync(file.fileno())
                    synced = file.tell()
                file.write(part[start : start + _SYNCED_BYTES])
    if with_name:
        sync_name(path)


def sync_name(path: Path) -> None:
    """Makes the name of a new file durable, and that of its folder, which may be new too."""
    for folder in path.parent, path.parent.parent:
        try:
            _sync(folder)
        except OSError as error:
            # Nobody can sync a folder that they may not list, and some file systems sync none.
            if error.errno not in (errno.EACCES, errno.EINVAL, errno.ENOTSUP):
                raise


def _rename(draft: Path, path: Path) -> None:
    try:
        draft.replace(path)
    except OSError as error:
        if error.errno in (errno.ENOSYS, errno.ENOTSUP):
            error.strerror = (
                f"its file system cannot rename a file ({error.strerror}). For a mounted bucket, "
                "give its URL instead, such as s3://bucket/folder"
            )
        raise


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
