"""Pages of stored objects, in one file of fixed size that all of a machine's workers share.

A page may lie in any of the `WAYS` places of one set, and displaces the oldest there. Nothing is
locked or synced. Each page has a checksum, so a race, a crash or a full disk only costs a request.
"""

import glob
import os
import secrets
import stat
import tempfile
import time
from contextlib import suppress

import numpy as np
from xxhash import xxh3_64_intdigest

from samestep.core.errors import UsageError

PAGE_BYTES, WAYS = 256 << 10, 8
FOLDER_VARIABLE, SIZE_VARIABLE = "SAMESTEP_CACHE_DIR", "SAMESTEP_CACHE_MIB"
_USUAL_MIB = 4096
_LABEL = np.dtype([("key", "<u8"), ("checksum", "<u8"), ("length", "<u8"), ("written", "<u8")])
_LABELS_BYTES = 4096
_SET_BYTES = _LABELS_BYTES + WAYS * PAGE_BYTES


class PageCache:
    """Safe to share between threads."""

    def __init__(self) -> None:
        mib = os.environ.get(SIZE_VARIABLE, str(_USUAL_MIB))
        if not mib.isdecimal():
            raise UsageError(f"{SIZE_VARIABLE} must be a whole number, not {mib!r}")
        self._sets = max((int(mib) << 20) // _SET_BYTES, 1)
        self.size = self._sets * WAYS * PAGE_BYTES
        folder = os.environ.get(FOLDER_VARIABLE) or tempfile.gettempdir()
        self._descriptor = _open_private(os.path.join(folder, f"samestep-cache-{os.getuid()}"))
        if os.fstat(self._descriptor).st_size > self._sets * _SET_BYTES:
            os.ftruncate(self._descriptor, self._sets * _SET_BYTES)  # An earlier job allowed more.

    def get(self, key: int) -> bytes | None:
        start = key % self._sets * _SET_BYTES
        for way, (known, checksum, length, _) in enumerate(self._labels(start).tolist()):
            if known == key:
                place = start + _LABELS_BYTES + way * PAGE_BYTES
                page = os.pread(self._descriptor, min(length, PAGE_BYTES), place)
                if xxh3_64_intdigest(page, key) == checksum:
                    return page
        return None

    def put(self, key: int, page: bytes) -> None:
        start = key % self._sets * _SET_BYTES
        way = int(self._labels(start)["written"].argmin())
        label = np.array([(key, xxh3_64_intdigest(page, key), len(page), time.time_ns())], _LABEL)
        with suppress(OSError):
            os.pwrite(self._descriptor, label.tobytes(), start + way * _LABEL.itemsize)
            os.pwrite(self._descriptor, page, start + _LABELS_BYTES + way * PAGE_BYTES)

    def clear(self) -> None:
        os.ftruncate(self._descriptor, 0)

    def _labels(self, start: int) -> np.ndarray:
        size = WAYS * _LABEL.itemsize
        return np.frombuffer(os.pread(self._descriptor, size, start).ljust(size, b"\0"), _LABEL)


def _own_name(usual: str) -> str:
    """Another user may have taken the usual name first."""
    if not os.path.lexists(usual):
        return usual
    for path in sorted(glob.glob(f"{glob.escape(usual)}*")):
        with suppress(FileNotFoundError):
            if os.lstat(path).st_uid == os.getuid():
                return path
    return f"{usual}.{secrets.token_hex(8)}"


def _open_private(path: str) -> int:
    remedy = f"Set {FOLDER_VARIABLE} to a folder on a local disk"
    try:
        path = _own_name(path)
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    except OSError as error:
        raise UsageError(f"cannot use the cache {path}: {error.strerror}. {remedy}") from None
    found = os.fstat(descriptor)
    if found.st_uid != os.getuid() or found.st_mode != stat.S_IFREG | 0o600:
        os.close(descriptor)
        raise UsageError(f"the cache {path} is not this user's private file. {remedy}")
    return descriptor
