"""The interface of a format. Methods raise `Unsound` with a cause, and callers add the path."""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from typing import Any, ClassVar, Protocol

import msgspec
import numpy as np

from samestep.data import stand_ins
from samestep.data._records import checksum
from samestep.data.manifest import Layout
from samestep.data.table import ENTRY, MAX_RECORD_BYTES, Entries

PIECE_BYTES = 64 << 20
"""A file is scanned in pieces of this size if its format allows, so a big file uses all cores."""

SIGNATURES = {
    b"\x1f\x8b\x08": "gzip data",
    b"\x28\xb5\x2f\xfd": "zstd data",
    b"PK\x03\x04": "a zip archive",
    b"PAR1\x15": "Parquet",
    b"ARROW1\0\0": "Arrow",
    b"\x93NUMPY": "a NumPy array",
    b"MMIDIDX\0\0": "a Megatron index",
    b"version https://git-lfs.": "a Git LFS pointer",
}


class Unsound(Exception):
    """A file is truncated, corrupt or of another type."""


class NeedsCopy(Exception):
    """A scan found that the file cannot be read at random where it is."""


class Survey(msgspec.Struct, kw_only=True):
    """What a file's header says."""

    layout: Layout
    """The layout, completed by what the header says. All files of a source must agree on it."""
    pieces: int = 1
    copy_bytes: int | None = None
    """About how big a copy is, if the file cannot be read at random where it is."""
    header_bytes: int | None = None
    """The size of the file's header. It is set only if records run on from file to file."""
    companion: str = ""
    """A digest of any other file that says where this one's records are."""
    is_mask: bool = False
    """Whether a file of numbers holds only zeros and ones."""


class Surveyed(Protocol):
    path: str
    size: int
    survey: Survey


class Scan(msgspec.Struct, kw_only=True):
    entries: bytes
    decoded_bytes: int | None = None
    """How much memory the blocks take, for a format that has blocks."""
    copy: str = ""
    """The name of the seekable copy that was scanned in the file's place, if any."""


class Format(ABC):
    options: ClassVar[tuple[str, ...]] = ()
    """The options of `samestep index` that apply."""
    compressible: ClassVar[bool] = False
    """Whether a file may come compressed. Its copy is then scanned as one piece."""
    as_is = False
    """Whether the user vouches for files that only look unsound. Sure damage is still refused."""

    def __init__(self, layout: Layout) -> None:
        self.layout = layout

    def survey(self, path: str, size: int) -> Survey:
        return Survey(layout=self.layout)

    def for_corpus(self, files: Sequence[Surveyed]) -> "Format":
        """The format that scans these files, now that all their headers are known."""
        return type(self)(files[0].survey.layout)

    @abstractmethod
    def scan(self, path: str, piece: int, pieces: int) -> Scan:
        """Check one piece of a file, and list its records or blocks."""

    def decode(self, stored: Sequence[Any]) -> Sequence[Any]:
        """Make the program's records, which share nothing changeable with `stored`."""
        return list(stored)


def refuse_other_types(head: bytes, but: str = "") -> None:
    for signature, kind in SIGNATURES.items():
        if head.startswith(signature) and kind != but:
            raise Unsound(f"it holds {kind}, whatever its name says. Rename or replace it")


def check_length(length: int, offset: int) -> None:
    if length > MAX_RECORD_BYTES:
        raise Unsound(f"the record at byte {offset:,} is longer than the limit of 1 GiB")


def scan_ranges(path: str, ranges: Iterable[tuple[int, int]]) -> Scan:
    """Checksum the records at these (offset, length) pairs."""
    with stand_ins.opened(path, buffering=1 << 18) as stream:

        def entry(offset: int, length: int) -> tuple[int, int, int]:
            check_length(length, offset)
            stream.seek(offset)
            if len(record := stream.read(length)) != length:
                raise Unsound(f"it is truncated: the record at byte {offset:,} is cut short")
            return offset, length, checksum(record)

        entries: Entries = np.fromiter((entry(*pair) for pair in ranges), ENTRY)
    return Scan(entries=entries.tobytes())
