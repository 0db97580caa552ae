"""Parquet. A block is a row group, and its checksum covers the columns' bytes and the footer."""

from collections.abc import Iterator, Sequence
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

from samestep.data.formats.columnar import BlockFile, Columnar


class Parquet(Columnar):
    def open(self, path: str) -> BlockFile:
        return _File(path)

    def writer(self, path: str, schema: pa.Schema) -> Any:
        return pq.ParquetWriter(pa.OSFile(path, "w"), schema, compression="zstd")


class _File(BlockFile):
    def __init__(self, path: str) -> None:
        self._path = path
        with pa.OSFile(path) as stream:  # Given a name, pyarrow would take it for a URL.
            file = pq.ParquetFile(stream)
            self._footer, self.schema = file.metadata, file.schema_arrow
            self._owners = [names[0] for names in file.reader.column_paths]
            length = self._footer.serialized_size  # The footer says what the bytes mean.
            self._seed = xxhash.xxh3_64_intdigest(
                stream.read_at(length, stream.size() - 8 - length)
            )

    def sizes(self, columns: Sequence[str]) -> Iterator[tuple[int, int]]:
        for group in range(self._footer.num_row_groups):
            # Dictionary and run-length coding make a value far smaller than it is in memory.
            sizes = (
                max(chunk.total_uncompressed_size, 4 * chunk.num_values)
                for chunk in self._chunks(group, columns)
            )
            yield group, sum(sizes)

    def read(self, offset: int, columns: Sequence[str]) -> tuple[pa.Table, int]:
        digest = xxhash.xxh3_64(seed=self._seed)
        with pa.OSFile(self._path) as stream:
            block = self._reader(stream).read_row_group(offset, columns, use_threads=False)
            for chunk in self._chunks(offset, columns):
                start = chunk.dictionary_page_offset or chunk.data_page_offset
                digest.update(stream.read_at(chunk.total_compressed_size, start))
        return block.select(columns), digest.intdigest() & 0xFFFFFFFF

    def batches(self, columns: Sequence[str]) -> Iterator[pa.RecordBatch]:
        with pa.OSFile(self._path) as stream:  # A row group can be gigabytes, so stream it.
            reader = self._reader(stream, buffer_size=1 << 20)
            for batch in reader.iter_batches(4096, columns=columns, use_threads=False):
                yield batch.select(columns)

    def _reader(self, stream: pa.NativeFile, buffer_size: int = 0) -> pq.ParquetFile:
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
