"""What the reader of one Parquet or Arrow file provides.

A checksum covers stored bytes and never decoded ones, so no version of pyarrow, and no type that
a program has registered with it, can change one.
"""

import re
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Sequence

import pyarrow as pa
import xxhash

from samestep.data.formats.base import Unsound
from samestep.data.formats.pinned import Pinned

HASH_BYTES = 1 << 20


class BlockFile(ABC):
    """Holds no descriptor between calls. A block is found by the `offset` of its entry.

    A block that is read and hashed through one `view` is sure to be made of the hashed bytes.
    """

    schema: pa.Schema

    def __init__(self, path: str) -> None:
        self._headers = Pinned(path)
        """Keeps the bytes that the schema and the list of blocks were made from."""

    def view(self, *, pins: bool = True) -> Pinned:
        return self._headers.copy(pins=pins)

    @abstractmethod
    def offsets(self) -> Iterable[int]: ...

    @abstractmethod
    def read(self, view: Pinned, offset: int, columns: Sequence[str]) -> pa.Table: ...

    @abstractmethod
    def checksum(self, view: Pinned, offset: int, columns: Sequence[str]) -> int:
        """32 bits that cover every byte on which these columns of the block depend."""

    def needs_copy(self, columns: Sequence[str], limit: int) -> bool:
        """Whether the headers show a block of over `limit` bytes, or one that cannot be read alone.

        Decoding may yet show a block to be bigger than its header suggests.
        """
        return False

    def batches(self, offset: int, columns: Sequence[str]) -> Iterable[pa.RecordBatch]:
        """A block in parts, where the format can decode a part without the whole."""
        parts: list[pa.RecordBatch] = self.read(self.view(pins=False), offset, columns).to_batches()
        return parts

    def all_batches(self, columns: Sequence[str]) -> Iterator[pa.RecordBatch]:
        for offset in self.offsets():
            yield from self.batches(offset, columns)

    def buffer_bytes(self, batch: pa.RecordBatch) -> int:
        """The memory of a batch's buffers, or 0 if that depends on pyarrow and not on the file."""
        return 0

    def check_whole(self) -> None:
        """Raises `Unsound` if the file holds rows that its list of blocks leaves out."""
        return

    def _refuse_seam(self, start: int, stop: int, magic: bytes) -> None:
        """Files that were joined have only the last one's list, and a seam after what it lists."""
        for at in range(start, stop, HASH_BYTES):
            data = self.view().read(at, min(at + HASH_BYTES + 2 * len(magic), stop))
            seams = re.finditer(b"(?=%s)" % re.escape(2 * magic), data)
            if any(self._may_end_a_footer(at + seam.start()) for seam in seams):
                raise Unsound("it is several files joined end to end. Index those files instead")

    def _may_end_a_footer(self, magic_at: int) -> bool:
        return True


def hash_range(digest: xxhash.xxh3_64, view: Pinned, start: int, length: int) -> None:
    stop = min(start + length, view.size)
    for at in range(start, stop, HASH_BYTES):
        digest.update(view.read(at, min(at + HASH_BYTES, stop)))


def low_bits(digest: xxhash.xxh3_64) -> int:
    return digest.intdigest() & 0xFFFFFFFF
