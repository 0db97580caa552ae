"""What Parquet and Arrow share: rows come a block at a time, and a record is a row's `dict`.

A file whose blocks are too big to keep hundreds of them in memory is copied with smaller ones.
"""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from samestep.core.errors import UsageError
from samestep.data.formats.base import Format, Scan, Survey, Unsound
from samestep.data.table import ENTRY

MAX_BLOCK_BYTES = 16 << 20
COPY_BLOCK_BYTES = 1 << 20

Row = tuple[Sequence[tuple[str, Any]], int]
"""A block's named columns, and an index into them."""


class BlockFile(ABC):
    """Holds no descriptor between calls. A block is found by the `offset` of its entry."""

    schema: pa.Schema

    @abstractmethod
    def sizes(self, columns: Sequence[str]) -> Iterator[tuple[int, int]]:
        """Each block's offset, and about how many bytes it decodes to."""

    @abstractmethod
    def read(self, offset: int, columns: Sequence[str]) -> tuple[pa.Table, int]:
        """The block and its checksum."""

    def batches(self, columns: Sequence[str]) -> Iterator[pa.RecordBatch]:
        for offset, _ in self.sizes(columns):
            yield from self.read(offset, columns)[0].to_batches()


class Columnar(Format):
    options = ("columns", "lanes")

    @abstractmethod
    def open(self, path: str) -> BlockFile: ...

    @abstractmethod
    def writer(self, path: str, schema: pa.Schema) -> Any:
        """A context manager whose `write_table` adds one block."""

    def survey(self, path: str, size: int) -> Survey:
        with self.blaming_the_file():
            file = self.open(path)
            names = file.schema.names
            columns = self.layout.columns or tuple(sorted(names))
            if missing := [name for name in columns if names.count(name) != 1]:
                raise UsageError(
                    f"{path} has no single column {missing[0]!r}. Its columns: {', '.join(names)}"
                )
            largest = max((size for _, size in file.sizes(columns)), default=0)
        copy_bytes = size if largest > MAX_BLOCK_BYTES else None
        return Survey(layout=replace(self.layout, columns=columns), copy_bytes=copy_bytes)

    def scan(self, path: str, piece: int, pieces: int) -> Scan:
        entries, decoded, columns = [], 0, self.layout.columns or ()
        with self.blaming_the_file():
            file = self.open(path)
            for offset, _ in file.sizes(columns):
                block, checksum = file.read(offset, columns)
                block.validate(full=True)
                if block.num_rows:
                    entries.append((offset, block.num_rows, checksum))
                    decoded += block.nbytes
        return Scan(entries=np.array(entries, ENTRY).tobytes(), decoded_bytes=decoded)

    def copy(self, path: str, target: str) -> None:
        columns = self.layout.columns or ()
        with self.blaming_the_file():
            file = self.open(path)
            schema = pa.schema([(name, _plain(file.schema.field(name).type)) for name in columns])
            with self.writer(target, schema) as out:
                rows, rest = 0, schema.empty_table()
                for batch in file.batches(columns):
                    batch.validate(full=True)
                    rest = pa.concat_tables([rest, pa.Table.from_batches([batch]).cast(schema)])
                    if batch.num_rows and not rows:  # A power of two, so that most files agree.
                        fit = COPY_BLOCK_BYTES * batch.num_rows // max(batch.nbytes, 1)
                        rows = 1 << max(fit.bit_length() - 1, 0)
                    while 0 < rows <= rest.num_rows:
                        out.write_table(rest.slice(0, rows).combine_chunks())
                        rest = rest.slice(rows)
                if rest.num_rows:
                    out.write_table(rest.combine_chunks())

    def decode(self, stored: Sequence[Row]) -> Sequence[Any]:
        return [{name: column[row].as_py() for name, column in block} for block, row in stored]

    @contextmanager
    def blaming_the_file(self) -> Iterator[None]:
        try:
            yield
        except (pa.ArrowException, OSError, EOFError, UnicodeError) as error:
            if getattr(error, "errno", None):  # The system's complaint, not the parser's.
                raise
            kind = type(self).__name__
            raise Unsound(
                f"it is truncated, damaged or not {kind} ({str(error).strip()})"
            ) from None


def _plain(kind: pa.DataType) -> pa.DataType:
    """The type without a dictionary, which would tie each block of a copy to the others."""
    return kind.value_type if pa.types.is_dictionary(kind) else kind
