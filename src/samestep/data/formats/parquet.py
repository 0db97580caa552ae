"""Parquet. A block is a row group, and its checksum covers the columns' bytes and the footer."""

import re
from base64 import b64decode, b64encode
from collections.abc import Iterator, Sequence
from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

from samestep.data.formats.block_file import BlockFile, hash_range, low_bits
from samestep.data.formats.columnar import Columnar
from samestep.data.formats.ipc_metadata import plain_schema
from samestep.data.formats.pinned import Pinned

FEW_ROWS, BATCH_BYTES = 64, 16 << 20
"""A batch has only a few rows, unless the footer shows that more of them fit in so many bytes."""
_ARROW_SCHEMA = re.compile(rb"ARROW:schema\x18[\x80-\xff]*[\0-\x7f]((?:[A-Za-z0-9+/=]{4})+)")
"""A key and its value in the footer, as Thrift's compact form has them."""


class Parquet(Columnar):
    def open_original(self, path: str) -> BlockFile:
        return _File(path, plain=bool(self.layout.revision))


class _File(BlockFile):
    def __init__(self, path: str, plain: bool = True) -> None:
        super().__init__(path)
        headers, end = self._headers, self._headers.size - 8
        self._footer_at = end - int.from_bytes(headers.read(end, end + 4), "little")
        footer = headers.read(self._footer_at, end)
        if plain and (schema := _ARROW_SCHEMA.search(footer)):
            with suppress(ValueError):
                text = b64encode(plain_schema(b64decode(schema[1], validate=True)))
                headers.overwrite(self._footer_at + schema.start(1), text)
        file = pq.ParquetFile(headers.stream())
        self._footer, self.schema = file.metadata, file.schema_arrow
        self._owners = [names[0] for names in file.reader.column_paths]
        # The footer seeds every checksum, since it says what the columns' bytes mean.
        self._seed = xxhash.xxh3_64_intdigest(footer[-self._footer.serialized_size :])
        self._headers = Pinned(path)  # The parsed footer serves from here on.

    def offsets(self) -> list[int]:
        return [group for group in range(self._footer.num_row_groups) if self._rows(group)]

    def read(self, view: Pinned, offset: int, columns: Sequence[str]) -> pa.Table:
        reader = self._reader(view, buffer_size=0)
        batches = reader.iter_batches(self._rows(offset), [offset], columns, use_threads=False)
        return pa.Table.from_batches(batches).select(columns)

    def checksum(self, view: Pinned, offset: int, columns: Sequence[str]) -> int:
        digest = xxhash.xxh3_64(seed=self._seed)
        for chunk in self._chunks(offset, columns):
            hash_range(digest, view, *_range_of(chunk))
        return low_bits(digest)

    def check_whole(self) -> None:
        last = [each for group in self.offsets()[-1:] for each in self._chunks(group, self._owners)]
        listed = max((sum(_range_of(chunk)) for chunk in last), default=0)
        self._refuse_seam(listed, self._footer_at, b"PAR1")

    def _may_end_a_footer(self, magic_at: int) -> bool:
        """A page index quotes the user's strings. A footer ends in a zero, and then its length."""
        before = self.view().read(max(magic_at - 5, 0), magic_at)
        return before[:1] == b"\0" and 0 < int.from_bytes(before[1:], "little") < magic_at

    def needs_copy(self, columns: Sequence[str], limit: int) -> bool:
        def size(chunk: pq.ColumnChunkMetaData) -> int:
            # Dictionary and run-length coding make a value far smaller than it is in memory.
            return int(max(chunk.total_uncompressed_size, 4 * chunk.num_values))

        return any(sum(map(size, self._chunks(group, columns))) > limit for group in self.offsets())

    def batches(self, offset: int, columns: Sequence[str]) -> Iterator[pa.RecordBatch]:
        most, rows = self._rows_that_fit(offset, columns), 0
        reader = self._reader(self.view(pins=False), buffer_size=1 << 20)
        for batch in reader.iter_batches(most, [offset], columns, use_threads=False):
            rows += batch.num_rows
            yield batch.select(columns)
        if rows != self._rows(offset):
            raise pa.ArrowInvalid(f"row group {offset} has {rows} of its {self._rows(offset)} rows")

    def _rows_that_fit(self, group: int, columns: Sequence[str]) -> int:
        """How many rows fit in a batch, even if each string were as long as its whole column.

        The rows before a batch are no guide to its size, since short ones may precede huge ones.
        """
        worst = sum(
            chunk.num_values
            * (chunk.total_uncompressed_size if "BYTE_ARRAY" in chunk.physical_type else 8)
            for chunk in self._chunks(group, columns)
        )
        return max(int(self._rows(group) * BATCH_BYTES // max(worst, BATCH_BYTES)), FEW_ROWS)

    def _rows(self, group: int) -> int:
        return int(self._footer.row_group(group).num_rows)

    def _reader(self, view: Pinned, buffer_size: int) -> pq.ParquetFile:
        return pq.ParquetFile(
            view.stream(),
            metadata=self._footer,
            buffer_size=buffer_size,
            pre_buffer=False,
            page_checksum_verification=True,
        )

    def _chunks(self, group: int, columns: Sequence[str]) -> list[pq.ColumnChunkMetaData]:
        chunks = self._footer.row_group(group)
        return [chunks.column(leaf) for leaf, name in enumerate(self._owners) if name in columns]


def _range_of(chunk: pq.ColumnChunkMetaData) -> tuple[int, int]:
    return chunk.dictionary_page_offset or chunk.data_page_offset, chunk.total_compressed_size
