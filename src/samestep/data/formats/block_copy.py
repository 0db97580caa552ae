"""The copy of a Parquet or Arrow file whose own blocks are too big, or cannot be read alone.

A copy is `MAGIC` and then its blocks. Each is a header and a whole Arrow stream of one batch.

The stream's bytes depend on the version of pyarrow that wrote them, but the manifest's fingerprint
must not. So the checksum that the index stores for a block is made from the original file's
checksums and the block's number. A second hash, in the block's header, ties the stream's bytes to
that checksum.
"""

import struct
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import pyarrow as pa
import xxhash

from samestep.data.formats.arrays import Numbers, expanded
from samestep.data.formats.base import Unsound
from samestep.data.formats.block_file import BlockFile, low_bits
from samestep.data.formats.ipc_metadata import plain_schema
from samestep.data.formats.pinned import Pinned

MAGIC = b"samestep blocks 1"
COMPRESSION = "zstd"
_HEADER = struct.Struct("<QQQ")
"""The stream's length, the block's checksum, and the stream's hash with that as its seed."""
SPREAD, SAMPLE = 4, 8
"""A block may be SPREAD times larger or smaller than the size that is aimed at.

The number of rows in a block is chosen from the next SAMPLE blocks' worth of data.
"""

Measured = tuple[pa.RecordBatch, Numbers]
"""Rows, and the size of each."""


class BlockCopy(BlockFile):
    def __init__(self, path: str) -> None:
        super().__init__(path)
        self.schema = pa.schema([])  # Each block has its own schema.

    def offsets(self) -> Iterator[int]:
        view, offset = self.view(pins=False), len(MAGIC)
        while offset < view.size:
            yield offset
            offset += _HEADER.size + _header(view, offset)[0]

    def read(self, view: Pinned, offset: int, columns: Sequence[str]) -> pa.Table:
        length, checksum, expected = _header(view, offset)
        stored = view.read(start := offset + _HEADER.size, start + length)
        if xxhash.xxh3_64_intdigest(stored, checksum) != expected:
            raise Unsound(f"the copied block at byte {offset:,} differs from its checksum")
        options = pa.ipc.IpcReadOptions(use_threads=False)
        return pa.ipc.open_stream(plain_schema(stored), options=options).read_all()

    def checksum(self, view: Pinned, offset: int, columns: Sequence[str]) -> int:
        return _header(view, offset)[1]


def is_copy(path: str) -> bool:
    return Pinned(path).read(0, len(MAGIC)) == MAGIC


def write(path: str, rows: Iterable[Measured], checksums: Iterable[int], block_bytes: int) -> None:
    """Write blocks of about `block_bytes`. The checksums are those of the original's blocks."""
    original = xxhash.xxh3_64_intdigest(np.fromiter(checksums, "<u4").tobytes())
    options = pa.ipc.IpcWriteOptions(compression=COMPRESSION, use_threads=False)
    with open(path, "wb") as out:
        out.write(MAGIC)
        for number, block in enumerate(_blocks(rows, block_bytes)):
            sink = pa.BufferOutputStream()
            with pa.ipc.new_stream(sink, block.schema, options=options) as writer:
                writer.write_table(block)
            stored, checksum = sink.getvalue(), low_bits(xxhash.xxh3_64(b"%d" % number, original))
            out.write(
                _HEADER.pack(len(stored), checksum, xxhash.xxh3_64_intdigest(stored, checksum))
            )
            out.write(stored)


def _header(view: Pinned, offset: int) -> tuple[int, ...]:
    if len(header := view.read(offset, offset + _HEADER.size)) < _HEADER.size:
        raise Unsound(f"the copied block at byte {offset:,} is cut short")
    return _HEADER.unpack(header)


def _blocks(measured: Iterable[Measured], block_bytes: int) -> Iterator[pa.Table]:
    """Cuts the rows into blocks by their sizes alone, whatever batches they came in."""
    source, rows = iter(measured), 0
    waiting: list[pa.RecordBatch] = []
    sizes = np.empty(0, np.int64)
    while True:
        more, total = [sizes], int(sizes.sum())
        while total <= SAMPLE * block_bytes and (arrival := next(source, None)):
            waiting.append(arrival[0])
            more.append(arrival[1])
            total += int(arrival[1].sum())
        if not waiting:
            return
        sizes = np.concatenate(more)
        rows = _rows_in_block(sizes.cumsum(), rows, block_bytes)
        table = pa.Table.from_batches(waiting)
        parts = [
            pa.record_batch([expanded(column) for column in part.columns], part.column_names)
            for part in table.slice(0, rows).to_batches()
        ]
        yield pa.Table.from_batches(parts).combine_chunks()
        waiting, sizes = [part for part in table.slice(rows).to_batches() if part], sizes[rows:]


def _rows_in_block(ends: Numbers, before: int, block_bytes: int) -> int:
    """How many rows the next block gets, given the running total of the rows' sizes in `ends`.

    It is a power of two. It stays at `before` if it can, since the block order wastes the least
    reading when all blocks have as many rows.
    """

    def size(rows: int) -> int:
        return int(ends[min(rows, len(ends)) - 1])

    if before and block_bytes // SPREAD <= size(before) <= block_bytes * SPREAD:
        return before
    sample = max(int(ends.searchsorted(SAMPLE * block_bytes, side="right")), 1)
    rows = 1 << max((block_bytes * sample // size(sample)).bit_length() - 1, 0)
    while rows > 1 and size(rows) > block_bytes * SPREAD:
        rows //= 2
    return rows
