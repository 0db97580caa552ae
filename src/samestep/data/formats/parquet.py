"""Parquet. A block is a row group, and its checksum covers the columns' bytes and the footer."""

from collections.abc import Iterator, Sequence

import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

from samestep.data.formats.block_file import BlockFile, hash_range, low_bits, open_bytes
from samestep.data.formats.columnar import Columnar

FIRST_ROWS, MOST_ROWS, BATCH_BYTES = 16, 1024, 16 << 20
"""Limits on a batch. If the rows' size is unknown, a few are decoded first to size the next."""


class Parquet(Columnar):
    def open_original(self, path: str) -> BlockFile:
        return _File(path)


class _File(BlockFile):
    def __init__(self, path: str) -> None:
        self._path = path
        with open_bytes(path) as stream:
            file = pq.ParquetFile(stream)
            self._footer, self.schema = file.metadata, file.schema_arrow
            self._owners = [names[0] for names in file.reader.column_paths]
            # The footer seeds every checksum, since it says what the columns' bytes mean.
            length = self._footer.serialized_size
            self._seed = xxhash.xxh3_64_intdigest(
                stream.read_at(length, stream.size() - 8 - length)
            )

    def offsets(self) -> list[int]:
        return [group for group in range(self._footer.num_row_groups) if self._rows(group)]

    def read(self, offset: int, columns: Sequence[str]) -> pa.Table:
        with open_bytes(self._path) as stream:
            reader = self._reader(stream, buffer_size=0)
            batches = reader.iter_batches(self._rows(offset), [offset], columns, use_threads=False)
            return pa.Table.from_batches(batches).select(columns)

    def checksum(self, offset: int, columns: Sequence[str]) -> int:
        digest = xxhash.xxh3_64(seed=self._seed)
        with open_bytes(self._path) as stream:
            for chunk in self._chunks(offset, columns):
                start = chunk.dictionary_page_offset or chunk.data_page_offset
                hash_range(digest, stream, start, chunk.total_compressed_size)
        return low_bits(digest)

    def needs_copy(self, columns: Sequence[str], limit: int) -> bool:
        def size(chunk: pq.ColumnChunkMetaData) -> int:
            # Dictionary and run-length coding make a value far smaller than it is in memory.
            return int(max(chunk.total_uncompressed_size, 4 * chunk.num_values))

        return any(sum(map(size, self._chunks(group, columns))) > limit for group in self.offsets())

    def batches(self, offset: int, columns: Sequence[str]) -> Iterator[pa.RecordBatch]:
        fewest, rows = max(self._rows_that_fit(offset, columns), FIRST_ROWS), 0
        with open_bytes(self._path) as stream:
            reader = self._reader(stream, buffer_size=1 << 20)
            for batch in reader.iter_batches(fewest, [offset], columns, use_threads=False):
                fit = BATCH_BYTES * batch.num_rows // max(batch.get_total_buffer_size(), 1)
                reader.reader.set_batch_size(max(min(fit, MOST_ROWS), fewest))
                rows += batch.num_rows
                yield batch.select(columns)
        if rows != self._rows(offset):
            raise pa.ArrowInvalid(f"row group {offset} has {rows} of its {self._rows(offset)} rows")

    def _rows_that_fit(self, group: int, columns: Sequence[str]) -> int:
        """How many rows fit in a batch, even if each string were as long as its whole column."""
        worst = sum(
            chunk.num_values
            * (chunk.total_uncompressed_size if "BYTE_ARRAY" in chunk.physical_type else 8)
            for chunk in self._chunks(group, columns)
        )
        return int(self._rows(group) * BATCH_BYTES // max(worst, BATCH_BYTES))

    def _rows(self, group: int) -> int:
        return int(self._footer.row_group(group).num_rows)

    def _reader(self, stream: pa.NativeFile, buffer_size: int) -> pq.ParquetFile:
        return pq.ParquetFile(
            stream,
            metadata=self._footer,
            buffer_size=buffer_size,
            pre_buffer=False,
            page_checksum_verification=True,
        )

    def _chunks(self, group: int, columns: Sequence[str]) -> list[pq.ColumnChunkMetaData]:
        chunks = self._footer.row_group(group)
        return [chunks.column(leaf) for leaf, name in enumerate(self._owners) if name in columns]
