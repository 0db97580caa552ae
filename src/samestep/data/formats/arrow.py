"""Arrow IPC, in file form (Feather) or stream form. A block is a record batch.

The file form lists its batches, so one is found by its number. The stream form, which Hugging
Face's cache uses, has no such list, so one is found by its byte offset.
"""

import sys
from collections.abc import Iterator, Sequence
from typing import Any

import pyarrow as pa
import xxhash

from samestep.data.formats.base import Unsound
from samestep.data.formats.columnar import BlockFile, Columnar

_OPTIONS = pa.ipc.IpcReadOptions(use_threads=False)


class Arrow(Columnar):
    def open(self, path: str) -> BlockFile:
        with pa.OSFile(path) as stream:
            return _File(path) if stream.read(6) == b"ARROW1" else _Stream(path)

    def writer(self, path: str, schema: pa.Schema) -> Any:
        options = pa.ipc.IpcWriteOptions(compression="lz4", use_threads=False)
        return pa.ipc.new_file(pa.OSFile(path, "w"), schema, options=options)


class _File(BlockFile):
    def __init__(self, path: str) -> None:
        self._path = path
        with pa.OSFile(path) as stream:
            self.schema = pa.ipc.open_file(stream).schema

    def sizes(self, columns: Sequence[str]) -> Iterator[tuple[int, int]]:
        with pa.memory_map(self._path) as stream:
            reader = pa.ipc.open_file(stream, options=_OPTIONS)
            for number in range(reader.num_record_batches):
                yield number, reader.get_batch(number).nbytes

    def read(self, offset: int, columns: Sequence[str]) -> tuple[pa.Table, int]:
        with pa.OSFile(self._path) as stream:
            return _checked(pa.ipc.open_file(stream, options=_OPTIONS).get_batch(offset), columns)


class _Stream(BlockFile):
    def __init__(self, path: str) -> None:
        self._path = path
        with pa.OSFile(path) as stream:
            self.schema = pa.ipc.open_stream(stream).schema

    def sizes(self, columns: Sequence[str]) -> Iterator[tuple[int, int]]:
        with pa.memory_map(self._path) as stream:
            offset = 0
            for message in pa.ipc.MessageReader.open_stream(stream):
                if message.type == "dictionary":
                    yield offset, sys.maxsize  # Every later batch depends on it, so make a copy.
                    return
                if message.type == "record batch":
                    yield offset, pa.ipc.read_record_batch(message, self.schema).nbytes
                offset = stream.tell()
            if stream.tell() != stream.size():
                raise Unsound(f"it is damaged: more follows the stream's end at byte {offset:,}")

    def read(self, offset: int, columns: Sequence[str]) -> tuple[pa.Table, int]:
        with pa.OSFile(self._path) as stream:
            stream.seek(offset)
            batch = pa.ipc.read_record_batch(pa.ipc.read_message(stream), self.schema)
        return _checked(batch, columns)

    def batches(self, columns: Sequence[str]) -> Iterator[pa.RecordBatch]:
        with pa.OSFile(self._path) as stream:
            for batch in pa.ipc.open_stream(stream, options=_OPTIONS):
                yield batch.select(columns)


def _checked(batch: pa.RecordBatch, columns: Sequence[str]) -> tuple[pa.Table, int]:
    batch, digest = batch.select(columns), xxhash.xxh3_64()
    batch.validate()
    for column in batch.columns:
        digest.update(str(column.type).encode())
        words = column.dictionary.buffers() if pa.types.is_dictionary(column.type) else []
        for buffer in filter(None, column.buffers() + words):
            digest.update(buffer)
    return pa.Table.from_batches([batch]), digest.intdigest() & 0xFFFFFFFF
