"""Reads of checkpoint files that show their progress, so that a slow one is not taken for hung."""

import time
from contextlib import suppress
from math import inf

from samestep.core.errors import DataError
from samestep.core.reduce.combine import Bytes
from samestep.system.anchors import require_present
from samestep.system.paths import Location
from samestep.system.stores import RangeFile, Url

_LEAST_BYTES, _MOST_BYTES, _GROWTH = 64 << 10, 32 << 20, 16


class Unreadable(DataError):
    """A disk gave an error, so a checkpoint may be there, and sound."""


class Traffic:
    """Any thread may use it. A store shows nothing of a request until it ends, so requests are
    sized to take about `request_s`."""

    def __init__(self, request_s: float = inf) -> None:
        self.moved = 0  # Bytes. Threads may lose each other's counts, so it only shows progress.
        self.writers: set[int] = set()  # The threads that are storing a part of a copy.
        self._request_s = request_s
        self._size = _MOST_BYTES if request_s == inf else _LEAST_BYTES

    def read(self, path: Location, into: Bytes, offset: int = 0) -> bool:
        """Returns False if the file ends too soon. Raises OSError."""
        at, end = 0, offset + len(into)
        with RangeFile(end, path.read_range) if isinstance(path, Url) else path.open("rb") as file:
            if offset:
                file.seek(offset)
            while at < len(into):
                began_at, part = time.monotonic(), into[at : at + self._size]
                if file.readinto(part.data) < len(part):
                    return False
                at += len(part)
                self._note(len(part), time.monotonic() - began_at)
        return True

    def _note(self, count: int, took_s: float) -> None:
        self.moved += count
        if count >= self._size or took_s > self._request_s:
            factor = min(self._request_s / max(took_s, 1e-9), _GROWTH)
            self._size = min(max(int(count * factor), _LEAST_BYTES), _MOST_BYTES)


def files_in(folder: Location) -> list[Location]:
    """A folder that is missing is empty, unless it is missing with the job's shared folder."""
    files: list[Location] = []
    try:
        require_present(folder)
        with suppress(FileNotFoundError, NotADirectoryError):
            files = list(folder.iterdir())
        require_present(folder)
    except OSError as error:
        raise Unreadable(f"cannot list {folder}: {error.strerror}") from error
    return files
