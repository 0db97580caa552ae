"""Keeps what lies beneath a mount point from being taken for the shared folder.

A process that has found the folder *anchors* it, by a file which only that folder has. From then
on, whatever else appears at its path is an outage, and never a new folder. A write counts only if
one descriptor shows both that the folder is the anchored one and that it has the new file.

Anchors belong to the process, as its mounts do. A store needs none, since it cannot be unmounted.
"""

import errno
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from samestep.system.stores import Url

_AWAY = "it is not the folder that this run began with, and may not be mounted"


class _Anchor:
    def __init__(self, folder: Path, mark: str) -> None:
        self.folder, self.mark = folder, mark
        # A mark may be removed at the end of a run, and a new mount may have another device.
        self._last_marked: os.stat_result | None = None

    def require(self, inside: Path = Path()) -> None:
        try:
            # On a hung mount, a kill ends this wait. It cannot end one behind another's look-up.
            root = os.open(self.folder, os.O_RDONLY | os.O_DIRECTORY)
        except (FileNotFoundError, NotADirectoryError):
            raise OSError(errno.ESTALE, _AWAY) from None
        try:
            try:
                os.stat(self.mark, dir_fd=root)
                self._last_marked = os.fstat(root)
            except FileNotFoundError:
                if not (self._last_marked and os.path.samestat(self._last_marked, os.fstat(root))):
                    raise OSError(errno.ESTALE, _AWAY) from None
            os.stat(inside, dir_fd=root)
        finally:
            os.close(root)


_anchors: dict[Path, _Anchor] = {}


def anchor(folder: Path | Url, mark: Path | Url) -> None:
    """Call on finding `mark` in the folder. It may block, and raises OSError if that has gone."""
    if isinstance(folder, Path) and isinstance(mark, Path):
        name = str(mark.relative_to(folder))
        found = _anchors.setdefault(folder, _Anchor(folder, name))
        found.mark = name
        found.require()


def cast_off(folder: Path | Url) -> None:
    """Call if the folder holds nothing of the job, so that a new one at its path is as good."""
    if isinstance(folder, Path):
        _anchors.pop(folder, None)


def require_present(folder: Path | Url) -> None:
    """Call on finding something missing from the folder. Raises OSError if that is an outage."""
    if isinstance(folder, Path) and (found := _anchor_of(folder)):
        found.require()


def _anchor_of(folder: Path) -> _Anchor | None:
    return next(filter(None, map(_anchors.get, (folder, *folder.parents))), None)


@contextmanager
def making(path: Path) -> Iterator[None]:
    """Makes the folder in which the caller then makes `path`. Raises OSError in an outage."""
    if found := _anchor_of(path.parent):
        found.require()
    path.parent.mkdir(parents=True, exist_ok=True)
    yield
    if found:
        found.require(path.relative_to(found.folder))
