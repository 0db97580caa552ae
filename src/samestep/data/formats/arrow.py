"""Arrow IPC, in file form (Feather 2) or stream form. A block is a record batch.

The file form lists its batches, so one is found by its number. The stream form, which Hugging
Face's cache uses, has no such list, so one is found by its byte offset. A checksum covers the
batch's message, the dictionaries and the schema.
"""

from collections.abc import Iterator, Sequence

import pyarrow as pa
import xxhash

from samestep.data import stand_ins
from samestep.data.formats import ipc_metadata
from samestep.data.formats.base import Unsound
from samestep.data.formats.block_file import BlockFile, hash_range, low_bits
from samestep.data.formats.columnar import Columnar
from samestep.data.formats.pinned import Pinned
from samestep.data.formats.values import inner_types

_OPTIONS = pa.ipc.IpcReadOptions(use_threads=False)
_MAGIC = b"ARROW1"


class Arrow(Columnar):
    def open_original(self, path: str) -> BlockFile:
        head = Pinned(path).read(0, len(_MAGIC))
        if head.startswith(b"FEA1"):
            raise Unsound(
                "it is in Feather version 1, which is not Arrow's format. Read it with pandas or "
                "pyarrow and save it again, which gives version 2"
            )
        # The checksums of an old manifest depend on the types that are registered.
        plain = bool(self.layout.revision)
        return _File(path, plain) if head == _MAGIC else _Stream(path, plain)

    def checked(self, file: BlockFile, offset: int, checksum: int) -> pa.Table | None:
        if self.layout.revision:
            return super().checked(file, offset, checksum)
        block = file.read(file.view(), offset, self.held_by(file))
        intact = any(_decoded_checksum(block, stored) == checksum for stored in (True, False))
        return block if intact else None


class _Ipc(BlockFile):
    def buffer_bytes(self, batch: pa.RecordBatch) -> int:
        return int(batch.get_total_buffer_size())


class _File(_Ipc):
    def __init__(self, path: str, plain: bool) -> None:
        super().__init__(path)
        headers, end = self._headers, self._headers.size - 10
        self._footer_at = end - int.from_bytes(headers.read(end, end + 4), "little")
        self._footer = headers.read(self._footer_at, end)
        if plain and self._footer:
            headers.overwrite(self._footer_at, ipc_metadata.plain_footer(self._footer))
        self.schema = pa.ipc.open_file(headers.stream()).schema  # This checks the structure.
        self._batches = ipc_metadata.listed_ranges(self._footer, ipc_metadata.BATCHES)
        self._dictionaries = ipc_metadata.listed_ranges(self._footer, ipc_metadata.DICTIONARIES)

    def offsets(self) -> range:
        return range(len(self._batches))

    def read(self, view: Pinned, offset: int, columns: Sequence[str]) -> pa.Table:
        return _chosen(pa.ipc.open_file(view.stream(), options=_OPTIONS).get_batch(offset), columns)

    def checksum(self, view: Pinned, offset: int, columns: Sequence[str]) -> int:
        digest = xxhash.xxh3_64(self._footer)
        # pyarrow reads the dictionaries again with every batch, so each checksum covers them.
        for each in [*self._dictionaries, self._batches[offset]]:
            hash_range(digest, view, *each)
        return low_bits(digest)

    def check_whole(self) -> None:
        listed = max(map(sum, self._batches + self._dictionaries), default=0)
        self._refuse_seam(listed, self._footer_at, _MAGIC)

    def needs_copy(self, columns: Sequence[str], limit: int) -> bool:
        return any(length > limit for _, length in self._batches)


class _Stream(_Ipc):
    """Arrow's stream form. A block is one batch, with any dictionaries just before it."""

    def __init__(self, path: str, plain: bool) -> None:
        super().__init__(path)
        pa.ipc.read_message(stream := self._headers.stream())
        self._path, self._head = path, self._headers.read(0, stream.tell())
        head = ipc_metadata.plain_schema(self._head) if plain else self._head
        self._headers.overwrite(0, head)
        self.schema = pa.ipc.open_stream(head).schema
        as_stored = pa.ipc.IpcReadOptions(ensure_native_endian=False)
        self._swapped = pa.ipc.open_stream(head, options=as_stored).schema != self.schema

    def offsets(self) -> Iterator[int]:
        return (offset for offset, _, kind in self._messages() if kind == "record batch")

    def read(self, view: Pinned, offset: int, columns: Sequence[str]) -> pa.Table:
        if self._swapped:  # pyarrow swaps the byte order only when it reads a whole stream.
            raise Unsound("it is big-endian, and so can only be read from a copy")
        (stream := view.stream()).seek(offset)
        return _chosen(pa.ipc.read_record_batch(pa.ipc.read_message(stream), self.schema), columns)

    def checksum(self, view: Pinned, offset: int, columns: Sequence[str]) -> int:
        digest = xxhash.xxh3_64(self._head)
        (stream := view.stream()).seek(offset)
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
        for batch in pa.ipc.open_stream(self.view(pins=False).stream(), options=_OPTIONS):
            yield batch.select(columns)

    def _messages(self) -> Iterator[tuple[int, int, str]]:
        """For each message, the offset of its block, the block's size so far, and its type."""
        with _whole(self._path) as stream:
            stream.seek(offset := len(self._head))
            for message in pa.ipc.MessageReader.open_stream(stream):
                yield offset, stream.tell() - offset, message.type
                if message.type == "record batch":
                    offset = stream.tell()
                elif message.type != "dictionary":
                    raise Unsound(f"it is damaged: a second stream begins at byte {offset:,}")
            if stream.tell() != stream.size():
                raise Unsound(f"it is damaged: more follows the stream's end at byte {offset:,}")


def _whole(path: str) -> pa.NativeFile:
    """Through a map, the batches that are passed over are not read."""
    is_object = stand_ins.stands_in(path)
    return pa.PythonFile(stand_ins.opened(path), "r") if is_object else pa.memory_map(path)


def _chosen(batch: pa.RecordBatch, columns: Sequence[str]) -> pa.Table:
    chosen = batch.select(columns)
    chosen.validate()
    # All columns share one buffer. The chosen ones are copied, so that the rest can be freed.
    if chosen.num_columns < batch.num_columns:
        chosen = chosen.copy_to(pa.default_cpu_memory_manager())
    return pa.Table.from_batches([chosen])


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
