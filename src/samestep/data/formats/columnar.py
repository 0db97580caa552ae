"""What Parquet and Arrow share: rows come a block at a time, and a record is a row's `dict`.

A file whose blocks decode to too much to keep hundreds of them in memory is copied with smaller
ones. The scan decodes and checks every row, so a worker that finds the same bytes cannot fail.
"""

from abc import abstractmethod
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import reduce
from typing import Any

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from samestep.core.errors import DataError, UsageError
from samestep.data.formats import block_copy, values
from samestep.data.formats.arrays import row_bytes
from samestep.data.formats.base import Format, NeedsCopy, Scan, Survey, Unsound
from samestep.data.formats.block_file import BlockFile
from samestep.data.table import ENTRY, MAX_RECORD_BYTES

REVISION = 2
"""The version of the rules by which blocks are checksummed and decoded.

An old manifest has none. Its copies are in the original's format, and its values are converted by
pyarrow's `as_py`.
"""
MAX_BLOCK_BYTES = 16 << 20
COPY_BLOCK_BYTES = 1 << 20
MEASURED_ROWS = 1 << 16
"""The most rows whose sizes are worked out at once."""

Columns = Sequence[tuple[str, pa.ChunkedArray, values.Converter]]
Row = tuple[Columns, dict[str, Any], int]
"""A block's columns, the values that its file's folders add, and an index into the columns."""


class Columnar(Format):
    options = ("columns", "lanes")

    @abstractmethod
    def open_original(self, path: str) -> BlockFile: ...

    def open(self, path: str) -> BlockFile:
        return block_copy.BlockCopy(path) if block_copy.is_copy(path) else self.open_original(path)

    def held_by(self, file: BlockFile) -> list[str]:
        """The chosen columns that the file itself holds, which leaves out partition columns."""
        held = set(file.schema.names)
        return [name for name in self.layout.columns or () if name in held]

    def survey(self, path: str, size: int) -> Survey:
        with self.blaming_the_file():
            file = type(self)(replace(self.layout, revision=REVISION)).open_original(path)
            file.check_whole()
            names = file.schema.names
            names += [name for name in self.layout.partitions or () if name not in names]
            columns = self.layout.columns or tuple(sorted(names))
            if missing := [name for name in columns if names.count(name) != 1]:
                raise UsageError(
                    f"{path} has no single column {missing[0]!r}. Its columns: {', '.join(names)}"
                )
            partitions = tuple(name for name in self.layout.partitions or () if name in columns)
            layout = replace(
                self.layout, columns=columns, partitions=partitions or None, revision=REVISION
            )
            if not (held := type(self)(layout).held_by(file)):
                raise UsageError(f"{path} itself holds none of the columns {list(columns)}")
            for name in held:
                _converter(file.schema.field(name))
            copied = file.needs_copy(held, MAX_BLOCK_BYTES)
        return Survey(layout=layout, copy_bytes=size if copied else None)

    def scan(self, path: str, piece: int, pieces: int) -> Scan:
        entries, decoded = [], 0
        with self.blaming_the_file():
            file = self.open(path)
            columns = self.held_by(file)
            for offset in file.offsets():
                rows, size = _measure_block(file, offset, columns)
                if rows:
                    entries.append(
                        (offset, rows, file.checksum(file.view(pins=False), offset, columns))
                    )
                    decoded += size
        return Scan(entries=np.array(entries, ENTRY).tobytes(), decoded_bytes=decoded)

    def copy(self, path: str, target: str) -> None:
        with self.blaming_the_file():
            file = self.open_original(path)
            columns = self.held_by(file)
            view = file.view(pins=False)
            checksums = (file.checksum(view, offset, columns) for offset in file.offsets())
            rows = (part for batch in file.all_batches(columns) for part in _measured(batch))
            block_copy.write(target, rows, checksums, COPY_BLOCK_BYTES)

    def checked(self, file: BlockFile, offset: int, checksum: int) -> pa.Table | None:
        """The block, or None if it is not the one that was indexed."""
        view, columns = file.view(), self.held_by(file)
        intact = file.checksum(view, offset, columns) == checksum
        return file.read(view, offset, columns) if intact else None

    def columns(self, block: pa.Table) -> Columns:
        try:
            return [
                (field.name, column, _converter(field) if self.layout.revision else values.as_py)
                for field, column in zip(block.schema, block.columns, strict=True)
            ]
        except Unsound as error:  # This machine lacks something that the indexing one had.
            raise DataError(f"cannot read the corpus: {error}") from None

    def decode(self, stored: Sequence[Row]) -> Sequence[Any]:
        records = []
        for columns, partitions, row in stored:
            record = {}
            for name, column, convert in columns:
                record[name] = convert(column[row])
            record |= partitions
            records.append(record)
        return records

    @contextmanager
    def blaming_the_file(self) -> Iterator[None]:
        try:
            yield
        except pa.ArrowNotImplementedError as error:
            raise Unsound(f"it uses what pyarrow {pa.__version__} cannot read ({error})") from None
        except (pa.ArrowException, OSError, EOFError, UnicodeError) as error:
            # An error with an errno comes from the system, not the parser.
            if getattr(error, "errno", None):
                raise
            kind, why = type(self).__name__, str(error).strip()
            raise Unsound(
                f"it is truncated, damaged or not {kind} (pyarrow {pa.__version__} says: {why})"
            ) from None


def _converter(field: pa.Field) -> values.Converter:
    try:
        return values.converter(field.type)
    except values.NoPythonValue as error:
        raise Unsound(
            f"in the column {field.name!r}, {error}. --columns can leave the column out"
        ) from None


def _measure_block(file: BlockFile, offset: int, columns: Sequence[str]) -> tuple[int, int]:
    """A block's number of rows and its size in memory. Raises `NeedsCopy` if it is too big."""
    rows = size = buffers = 0
    original = not isinstance(file, block_copy.BlockCopy)
    for batch in file.batches(offset, columns):
        buffers += file.buffer_bytes(batch)
        for part, sizes in _measured(batch):
            rows, size = rows + part.num_rows, size + int(sizes.sum())
            if original and size > MAX_BLOCK_BYTES:
                raise NeedsCopy
    # A batch's buffers can be far larger than its rows, if they hold the dictionary or the viewed
    # strings of a whole file.
    if rows and buffers > min(2 * size + COPY_BLOCK_BYTES, MAX_BLOCK_BYTES):
        raise NeedsCopy
    return rows, max(size, buffers)


def _measured(batch: pa.RecordBatch) -> Iterable[block_copy.Measured]:
    """Check a batch, and give its rows with the size of each."""
    batch.validate(full=True)
    for start in range(0, batch.num_rows, MEASURED_ROWS):
        part = batch.slice(start, MEASURED_ROWS)
        sizes = reduce(np.add, map(row_bytes, part.columns))
        if sizes.max() > MAX_RECORD_BYTES:
            raise Unsound("one of its rows decodes to more than the limit of 1 GiB")
        yield part, sizes
