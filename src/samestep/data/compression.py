"""Compressed files cannot be read at random, so indexing makes a plain copy of each.

A file is one or more streams, and every byte must belong to one. The standard library's file
readers do not check that: they take a later stream that they cannot begin for junk at the end.
"""

import bz2
import io
import lzma
import os
import shutil
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import lru_cache, partial
from typing import Any, BinaryIO, NamedTuple

from samestep.data import stand_ins
from samestep.data.formats.base import Unsound
from samestep.system.zstd import zstd

SAMPLE_BYTES, READ_BYTES = 2 << 20, 1 << 16


class _Codec(NamedTuple):
    decoder: Callable[[], Any]
    padding: int
    """The most zeros after a stream. A longer run may be a whole stream that was lost."""


_GZIP = _Codec(partial(zlib.decompressobj, 16 + zlib.MAX_WBITS), 20)
# Big corpora are packed with --long=31, which the default limit on the window refuses.
_LONG = {int(zstd.DecompressionParameter.window_log_max): 31}
_ZSTD = _Codec(partial(zstd.ZstdDecompressor, options=_LONG), 0)
CODECS = {
    ".gz": _GZIP,
    ".gzip": _GZIP,
    ".tgz": _GZIP,
    ".zst": _ZSTD,
    ".zstd": _ZSTD,
    ".bz2": _Codec(bz2.BZ2Decompressor, 0),
    ".xz": _Codec(lzma.LZMADecompressor, 32),
}
UNREAD = (".zip", ".7z", ".lz4", ".lzo", ".br", ".brotli", ".snappy", ".deflate")
"""Ways to compress a file that are known by name, but that the user has to undo."""


def suffix(path: str) -> str:
    """The ending that marks the file as compressed, or an empty string."""
    ending = path[path.rfind(".") :].lower()
    return ending if ending in CODECS or ending in UNREAD else ""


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
        with stand_ins.opened(path) as plain:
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
        with stand_ins.opened(path) as packed:
            if not os.path.getsize(path):
                raise EOFError("it has no bytes at all")
            yield packed, io.BufferedReader(_Unpacked(path, packed))
    except (EOFError, OSError, zlib.error, lzma.LZMAError, zstd.ZstdError) as error:
        # An error with an errno comes from the system, not the decoder.
        if getattr(error, "errno", None):
            raise
        raise Unsound(f"it is truncated, damaged or not {suffix(path)} data ({error})") from None


class _Unpacked(io.RawIOBase):
    """The content of all of a file's streams."""

    def __init__(self, path: str, packed: BinaryIO) -> None:
        self._packed, self._codec = packed, CODECS[suffix(path)]
        self._is_tar = inner_ending(path) == ".tar"
        self._decoder, self._input = self._codec.decoder(), b""

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while self._decoder and (not self._decoder.eof or self._next_stream()):
            plain = self._decoder.decompress(self._input, len(buffer))
            self._input = getattr(self._decoder, "unconsumed_tail", b"")  # Only zlib gives it back.
            if plain:
                buffer[: len(plain)] = plain
                return len(plain)
            if not self._decoder.eof and not self._input:
                self._input = self._packed.read(READ_BYTES)
                if not self._input:
                    raise EOFError("it ends in the middle of a stream")
        return 0

    def _next_stream(self) -> bool:
        rest = self._decoder.unused_data.lstrip(b"\0")
        end = self._packed.tell() - len(self._decoder.unused_data)
        while not rest and (more := self._packed.read(READ_BYTES)):
            rest = more.lstrip(b"\0")
        zeros = self._packed.tell() - len(rest) - end
        # tar fills its output up to whole records even if it is packed, and marks its own end.
        if zeros > self._codec.padding and (rest or not self._is_tar):
            raise EOFError(
                f"{zeros:,} zeros at byte {end:,} may stand for lost data. If they are only "
                "padding, decompress the file first"
            )
        self._decoder, self._input = self._codec.decoder() if rest else None, rest
        return bool(rest)
