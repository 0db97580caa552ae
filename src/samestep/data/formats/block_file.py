"""What the reader of one Parquet or Arrow file provides.

A checksum covers stored bytes and never decoded ones, so no version of pyarrow, and no type that
a program has registered with it, can change one.
"""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Sequence

import pyarrow as pa
import xxhash

from samestep.data.objects import open_file
from samestep.system.paths import is_url

HASH_BYTES = 1 << 20


class BlockFile(ABC):
    """Holds no descriptor between calls. A block is found by the `offset` of its entry."""

    schema: pa.Schema

    @abstractmethod
    def offsets(self) -> Iterable[int]: ...

    @abstractmethod
    def read(self, offset: int, columns: Sequence[str]) -> pa.Table: ...

    @abstractmethod
    def checksum(self, offset: int, columns: Sequence[str]) -> int:
        """32 bits that cover every byte on which these columns of the block depend."""

    def needs_copy(self, columns: Sequence[str], limit: int) -> bool:
        """Whether the headers show a block of over `limit` bytes, or one that cannot be read alone.

        Decoding may yet show a block to be bigger than its header suggests.
        """
        return False

    def batches(self, offset: int, columns: Sequence[str]) -> Iterable[pa.RecordBatch]:
        """A block in parts, where the format can decode a part without the whole."""
        parts: list[pa.RecordBatch] = self.read(offset, columns).to_batches()
        return parts

    def all_batches(self, columns: Sequence[str]) -> Iterator[pa.RecordBatch]:
        for offset in self.offsets():
            yield from self.batches(offset, columns)

    def buffer_bytes(self, batch: pa.RecordBatch) -> int:
        """The memory of a batch's buffers, or 0 if that depends on pyarrow and not on the file."""
        return 0


def open_bytes(path: str) -> pa.NativeFile:
    """Given a name, pyarrow would pick a file system by rules of its own."""
    return pa.PythonFile(open_file(path), "r") if is_url(path) else pa.OSFile(path)


def hash_range(digest: xxhash.xxh3_64, stream: pa.NativeFile, start: int, length: int) -> None:
    stop = min(start + length, stream.size())
    for at in range(start, stop, HASH_BYTES):
        digest.update(stream.read_at(min(HASH_BYTES, stop - at), at))


def low_bits(digest: xxhash.xxh3_64) -> int:
    return digest.intdigest() & 0xFFFFFFFF
