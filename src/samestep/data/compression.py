"""Compressed files cannot be read at random, so indexing makes a plain copy of each."""

import bz2
import gzip
import lzma
import os
import shutil
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import lru_cache
from typing import Any, BinaryIO

from samestep.data.formats.base import Unsound
from samestep.system.zstd import zstd

SAMPLE_BYTES = 2 << 20


def _open_zstd(stream: BinaryIO) -> Any:
    # Big corpora are packed with --long=31, which the default limit on the window refuses.
    return zstd.open(stream, options={zstd.DecompressionParameter.window_log_max: 31})


OPENERS: dict[str, Callable[[BinaryIO], Any]] = {
    ".gz": gzip.open,
    ".gzip": gzip.open,
    ".tgz": gzip.open,
    ".zst": _open_zstd,
    ".zstd": _open_zstd,
    ".bz2": bz2.open,
    ".xz": lzma.open,
}
UNREAD = (".zip", ".7z", ".lz4", ".lzo", ".br", ".brotli", ".snappy", ".deflate")
"""Ways to compress a file that are known by name, but that the user has to undo."""


def suffix(path: str) -> str:
    """The ending that marks the file as compressed, or an empty string."""
    ending = path[path.rfind(".") :].lower()
    return ending if ending in OPENERS or ending in UNREAD else ""


def without_suffix(path: str) -> str:
    """The name that the file has once it is decompressed."""
    if not (packed := suffix(path)):
        return path
    return path[: -len(packed)] + (".tar" if packed == ".tgz" else "")


@lru_cache(1 << 18)  # Discovery asks several times about each file.
def inner_ending(path: str) -> str:
    """The ending that says what the file holds, in lower case: `.txt` for `a.TXT.gz`."""
    plain = without_suffix(path)
    return plain[dot:].lower() if (dot := plain.rfind(".")) > plain.rfind(os.sep) else ""


@contextmanager
def opened(path: str) -> Iterator[BinaryIO]:
    """The content of a file, whether it is compressed or not."""
    if suffix(path):
        with _unpacking(path) as (_, plain):
            yield plain
    else:
        with open(path, "rb") as plain:
            yield plain


def estimate(path: str, size: int) -> int:
    """The size of the plain copy, if the whole file is packed as tightly as its start."""
    with _unpacking(path) as (packed, plain):
        got = 0
        while got < SAMPLE_BYTES or (packed.tell() < SAMPLE_BYTES and got < 16 * SAMPLE_BYTES):
            if not (chunk := plain.read(1 << 18)):
                return got
            got += len(chunk)
        return got * size // packed.tell()


def unpack(path: str, target: str) -> None:
    with _unpacking(path) as (_, plain), open(target, "wb") as out:
        shutil.copyfileobj(plain, out, 1 << 20)


@contextmanager
def _unpacking(path: str) -> Iterator[tuple[BinaryIO, BinaryIO]]:
    if suffix(path) in UNREAD:
        raise Unsound(f"samestep does not read {suffix(path)} files. Decompress it first")
    try:
        with open(path, "rb") as packed, OPENERS[suffix(path)](packed) as plain:
            if not os.path.getsize(path):
                raise EOFError("it has no bytes at all")
            yield packed, plain
    except (EOFError, OSError, zlib.error, lzma.LZMAError, zstd.ZstdError) as error:
        # An error with an errno comes from the system, not the decoder.
        if getattr(error, "errno", None):
            raise
        raise Unsound(f"it is truncated, damaged or not {suffix(path)} data ({error})") from None
