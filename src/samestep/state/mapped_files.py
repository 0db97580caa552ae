"""Stops workers that update an array in one file, where each would apply the others' updates too.

A file that the state only reads, or that one worker has to itself, is fine. Each worker shows that
it has a file by a lock on a byte far past its end.
"""

import fcntl
import os
import struct
from io import FileIO
from typing import Any

from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.state.addresses import in_writable_files, place_of
from samestep.state.digest import array_digest

_LOCK = struct.Struct("hhqqi4x")
_FAR_BYTE = 1 << 62


class MappedFiles:
    def __init__(self, arrays: dict[str, NDArray[Any]]) -> None:
        paths = in_writable_files(arrays)
        self._files = {path: FileIO(path) for path in set(paths.values())}
        for file in self._files.values():
            _lock(file, fcntl.F_OFD_SETLK, fcntl.F_RDLCK)
        self._arrays = {
            name: (path, place_of(arrays[name]), array_digest(arrays[name]))
            for name, path in paths.items()
        }

    def __del__(self) -> None:
        for file in getattr(self, "_files", {}).values():
            file.close()

    def check(self, arrays: dict[str, NDArray[Any]]) -> None:
        for name, (path, place, digest) in self._arrays.items():
            if name not in arrays or place_of(arrays[name]) != place:
                continue
            is_shared = _lock(self._files[path], fcntl.F_OFD_GETLK, fcntl.F_WRLCK) != fcntl.F_UNLCK
            if is_shared and array_digest(arrays[name]) != digest:
                raise UsageError(
                    f"state {name!r} lies in {path}, which several workers have mapped for "
                    'writing, so each update is applied more than once; map it with mode "c", '
                    "and write the file after the loop"
                )


def _lock(file: FileIO, command: int, kind: int) -> int:
    """Where the file system has no locks, it returns `kind`, and so the file counts as shared."""
    try:
        answer = fcntl.fcntl(file, command, _LOCK.pack(kind, os.SEEK_SET, _FAR_BYTE, 1, 0))
    except OSError:
        return kind
    return int(_LOCK.unpack(answer)[0])
