"""Ends a sound worker while its job goes on, as the self-test does.

The program's `finally` blocks and exit handlers must not run, since they may remove what the other
ranks still use. But a compressed file or an archive can be read only if it was closed. So a worker
that cannot close all that it writes to says so, and is not restarted.
"""

import fcntl
import gc
import io
import os
import stat
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn

_ARCHIVES = {
    ("zipfile", "ZipFile"),
    ("tarfile", "TarFile"),
    ("wave", "Wave_write"),
    ("h5py", "File"),
    ("pyarrow", "ParquetWriter"),
    ("pyarrow", "_CRecordBatchWriter"),
}


def exit_quietly(code: int) -> NoReturn:
    gc.unfreeze()  # The collector's list lacks what is frozen.
    files = {id(each): each for each in _files()}
    below = {at: files.keys() & map(id, _held_by(file)) for at, file in files.items()}
    while files:
        # A file is closed before those that it holds. A native writer may not show what it holds.
        tops = files.keys() - set[int]().union(*(below[at] for at in files)) or files.keys()
        for at in [x for x in tops if _is_archive(type(files[x]))] or list(tops):
            with suppress(Exception):
                files.pop(at).close()
    os._exit(code)


def would_spoil_a_file() -> bool:
    """Whether it writes to a file by a descriptor that none of Python's file objects has."""
    written = dict(_written_files())
    # What is written to a mapping outlives its process.
    mapped = {int(line.split()[4]) for line in Path("/proc/self/maps").read_bytes().splitlines()}
    left = {x for x in written.values() if x[1] not in mapped}.difference(map(written.get, (1, 2)))
    for thaws in False, True:
        if not left:
            break
        if thaws:
            gc.unfreeze()
        left.difference_update(written.get(x.fileno()) for x in _files() if type(x) is io.FileIO)
    return bool(left)


def _written_files() -> Iterator[tuple[int, tuple[int, int]]]:
    """Each descriptor with its device and inode. An empty file that is read too is a lock."""
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            status, flags = os.fstat(descriptor), fcntl.fcntl(descriptor, fcntl.F_GETFL)
            writes = flags & os.O_WRONLY or (flags & os.O_RDWR and status.st_size)
            lasts = not os.readlink(f"/proc/self/fd/{descriptor}").startswith("/memfd:")
            if writes and lasts and stat.S_ISREG(status.st_mode) and status.st_nlink:
                yield descriptor, (status.st_dev, status.st_ino)


def _files() -> Iterator[Any]:
    """Only those that write, since a thread that waits to read holds its file's lock."""
    objects = gc.get_objects()
    kinds = {id(kind): kind for kind in map(type, objects)}
    streams = {at for at, kind in kinds.items() if io.IOBase.__base__ in kind.__mro__}
    archives = {at for at, kind in kinds.items() if _is_archive(kind)}
    for each in objects:
        if (at := id(type(each))) in archives or at in streams:
            with suppress(Exception):
                if at in archives or (not each.closed and each.writable()):
                    yield each


def _held_by(file: object) -> list[object]:
    near = gc.get_referents(file)
    return near + gc.get_referents(*(each for each in near if type(each) is dict))


def _is_archive(kind: type) -> bool:
    names = ((str(getattr(x, "__module__", "")), x.__name__) for x in kind.__mro__)
    return any((module.partition(".")[0], name) in _ARCHIVES for module, name in names)
