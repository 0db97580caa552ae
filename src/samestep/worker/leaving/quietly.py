"""Ends a sound worker while its job goes on, as the self-test does.

The program's `finally` blocks and exit handlers must not run, since they may remove what the other
ranks still use. But a compressed file or an archive can be read only if it was closed.
"""

import gc
import io
import os
from contextlib import suppress
from typing import NoReturn

_ARCHIVES = {("zipfile", "ZipFile"), ("tarfile", "TarFile"), ("h5py", "File")}


def exit_quietly(code: int) -> NoReturn:
    gc.unfreeze()  # The list lacks what is frozen.
    objects = gc.get_objects()
    turns = {at: _turn(kind) for at, kind in {id(type(x)): type(x) for x in objects}.items()}
    files = (each for each in objects if turns[id(type(each))])
    for file in sorted(files, key=lambda each: turns[id(type(each))]):
        with suppress(Exception):
            # A thread that waits to read holds its file's lock.
            if not isinstance(file, io.IOBase) or file.writable():
                file.close()
    os._exit(code)


def _turn(kind: type) -> int:
    """Each is closed before those that it writes to. 0 if it is no file."""
    bases = kind.__mro__
    if any(
        (str(getattr(x, "__module__", "")).partition(".")[0], x.__name__) in _ARCHIVES
        for x in bases
    ):
        return 1
    if io.TextIOWrapper in bases:
        return 2
    if io.IOBase in bases:  # Those that are written in Python, such as gzip's.
        return 3
    return 4 if io.BufferedWriter in bases or io.BufferedRandom in bases else 0
