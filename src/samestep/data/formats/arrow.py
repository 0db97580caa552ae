"""Arrow IPC, in file form (Feather 2) or stream form. A block is a record batch.

The file form lists its batches, so one is found by its number. The stream form, which Hugging
Face's cache uses, has no such list, so one is found by its byte offset. A checksum covers the
batch's message, the dictionaries and the schema.
"""

import struct
from collections.abc import Iterator, Sequence

import pyarrow as pa
import xxhash

from samestep.data.formats.base import Unsound
from samestep.data.formats.block_file import BlockFile, hash_range, low_bits, open_bytes
from samestep.data.formats.columnar import Columnar
from samestep.data.formats.values import inner_types

_OPTIONS = pa.ipc.IpcReadOptions(use_threads=False)
_DICTIONARIES, _BATCHES = 2, 3
"""The numbers of two fields of a file's footer."""


class Arrow(Columnar):
    def open_original(self, path: str) -> BlockFile:
        with open_bytes(path) as stream:
            head = stream.read(6)
        if head.startswith(b"FEA1"):
            raise Unsound(
                "it is in Feather version 1, which is not Arrow's format. Read it with pandas or "
                "pyarrow and save it again, which gives version 2"
            )
        return _File(path) if head == b"ARROW1" else _Stream(path)

    def intact(self, file: BlockFile, offset: int, block: pa.Table, checksum: int) -> bool:
        if self.layout.revision:
            return super().intact(file, offset, block, checksum)
        return any(_decoded_checksum(block, stored) == checksum for stored in (True, False))


class _Ipc(BlockFile):
    def buffer_bytes(self, batch: pa.RecordBatch) -> int:
        return int(batch.get_total_buffer_size())


class _File(_Ipc):
    def __init__(self, path: str) -> None:
        self._path = path
        with open_bytes(path) as stream:
            self.schema = pa.ipc.open_file(stream).schema  # This checks the footer's structure.
            end = stream.size() - 10
            length = int.from_bytes(stream.read_at(4, end), "little")
            self._footer = stream.read_at(length, end - length)
        self._batches = _listed_ranges(self._footer, _BATCHES)

    def offsets(self) -> range:
        return range(len(self._batches))

    def read(self, offset: int, columns: Sequence[str]) -> pa.Table:
        with open_bytes(self._path) as stream:
            return _chosen(pa.ipc.open_file(stream, options=_OPTIONS).get_batch(offset), columns)

    def checksum(self, offset: int, columns: Sequence[str]) -> int:
        digest = xxhash.xxh3_64(self._footer)
        with open_bytes(self._path) as stream:
            # pyarrow reads the dictionaries again with every batch, so each checksum covers them.
            for each in [*_listed_ranges(self._footer, _DICTIONARIES), self._batches[offset]]:
                hash_range(digest, stream, *each)
        return low_bits(digest)

    def needs_copy(self, columns: Sequence[str], limit: int) -> bool:
        return any(length > limit for _, length in self._batches)


class _Stream(_Ipc):
    """Arrow's stream form. A block is one batch, with any dictionaries just before it."""

    def __init__(self, path: str) -> None:
        self._path = path
        as_stored = pa.ipc.IpcReadOptions(ensure_native_endian=False)
        with open_bytes(path) as stream:
            self.schema = pa.ipc.open_stream(stream).schema
            self._head = stream.read_at(stream.tell(), 0)
        self._swapped = pa.ipc.open_stream(self._head, options=as_stored).schema != self.schema

    def offsets(self) -> Iterator[int]:
        return (offset for offset, _, kind in self._messages() if kind == "record batch")

    def read(self, offset: int, columns: Sequence[str]) -> pa.Table:
        if self._swapped:  # pyarrow swaps the byte order only when it reads a whole stream.
            raise Unsound("it is big-endian, and so can only be read from a copy")
        with open_bytes(self._path) as stream:
            stream.seek(offset)
            message = pa.ipc.read_message(stream)
        return _chosen(pa.ipc.read_record_batch(message, self.schema), columns)

    def checksum(self, offset: int, columns: Sequence[str]) -> int:
        digest = xxhash.xxh3_64(self._head)
        with open_bytes(self._path) as stream:
            stream.seek(offset)
            for message in pa.ipc.MessageReader.open_stream(stream):
                digest.update(message.metadata)
                digest.update(message.body or b"")
                if message.type == "record batch":
                    break
        return low_bits(digest)

    def needs_copy(self, columns: Sequence[str], limit: int) -> bool:
        # A dictionary forces a copy, since the batches after it cannot be read without it.
        unfit = [kind == "dictionary" or size > limit for _, size, kind in self._messages()]
        return self._swapped or any(unfit)

    def all_batches(self, columns: Sequence[str]) -> Iterator[pa.RecordBatch]:
        with open_bytes(self._path) as stream:
            for batch in pa.ipc.open_stream(stream, options=_OPTIONS):
                yield batch.select(columns)

    def _messages(self) -> Iterator[tuple[int, int, str]]:
        """For each message, the offset of its block, the block's size so far, and its type."""
        with pa.memory_map(self._path) as stream:
            stream.seek(offset := len(self._head))
            for message in pa.ipc.MessageReader.open_stream(stream):
                yield offset, stream.tell() - offset, message.type
                if message.type == "record batch":
                    offset = stream.tell()
                elif message.type != "dictionary":
                    raise Unsound(f"it is damaged: a second stream begins at byte {offset:,}")
            if stream.tell() != stream.size():
                raise Unsound(f"it is damaged: more follows the stream's end at byte {offset:,}")


def _chosen(batch: pa.RecordBatch, columns: Sequence[str]) -> pa.Table:
    chosen = batch.select(columns)
    chosen.validate()
    # All columns share one buffer. The chosen ones are copied, so that the rest can be freed.
    if chosen.num_columns < batch.num_columns:
        chosen = chosen.copy_to(pa.default_cpu_memory_manager())
    return pa.Table.from_batches([chosen])


def _listed_ranges(footer: bytes, field: int) -> list[tuple[int, int]]:
    """The start and length of each message in one of the footer's lists, which pyarrow hides.

    The footer is a FlatBuffers table, described in File.fbs of Arrow's specification.
    """

    def number(code: str, at: int) -> int:
        return int(struct.unpack_from(f"<{code}", footer, at)[0])

    table = number("I", 0)
    fields, slot = table - number("i", table), 4 + 2 * field
    if slot >= number("H", fields) or not (place := number("H", fields + slot)):
        return []
    start = table + place + number("I", table + place)
    listed = struct.iter_unpack("<qi4xq", footer[start + 4 : start + 4 + 24 * number("I", start)])
    return [(offset, head + body) for offset, head, body in listed]


def _decoded_checksum(block: pa.Table, as_stored: bool) -> int:
    """A block's checksum under an old manifest, whose layout has no `revision`.

    It covers the names of the types and the decoded buffers. A registered extension type has
    another name than the type that it is stored as. The manifest does not say whether it was
    registered in the process that made the index, so the caller tries both names.
    """
    digest = xxhash.xxh3_64()
    for chunked in block.columns:
        column = chunked.chunk(0)
        if as_stored and isinstance(column.type, pa.ExtensionType):
            column = column.storage
        digest.update((_stored_name(column.type) if as_stored else str(column.type)).encode())
        words = column.dictionary.buffers() if pa.types.is_dictionary(column.type) else []
        for buffer in filter(None, column.buffers() + words):
            digest.update(buffer)
    return low_bits(digest)


def _stored_name(kind: pa.DataType) -> str:
    if isinstance(kind, pa.ExtensionType):
        return _stored_name(kind.storage_type)
    name = str(kind)
    for inner in inner_types(kind):
        name = name.replace(str(inner), _stored_name(inner))
    return name
