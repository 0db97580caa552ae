"""The table: one fixed-size entry for each record (or block) of a source, in id order.

An entry holds a checksum as well as a place. Every read is checked against it, so an edit is
noticed whatever the file's size and time stamp say, and a faithful copy always passes.

That checksum cannot tell whether the entry itself is the right one. So a finished table is sealed
(see seal.py). The tables of version 1 manifests are not sealed, so they are hashed whole before
they are used, and each later read is compared with a hash of its page from that pass.
"""

import os
from array import array
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import numpy as np
import xxhash
from numpy.typing import NDArray

from samestep.core.errors import DataError
from samestep.core.order.shuffle import Ids
from samestep.data._records import checksum
from samestep.data.manifest import ROOT_VARIABLE, Files, Manifest, holding
from samestep.data.objects import open_file, past_the_cache
from samestep.data.retry import ReadFailed
from samestep.data.seal import seal, unseal
from samestep.data.windows import Span
from samestep.system.paths import is_url

HEADER, SEALED_HEADER = b"samestep table 1", b"samestep table 2"
ENTRY = np.dtype([("offset", "<u8"), ("length", "<u4"), ("checksum", "<u4")])
"""A record's length is in bytes and a block's in rows."""
MAX_RECORD_BYTES, MAX_OFFSET = 2**30, 2**48
CHUNK_ENTRIES = 1 << 14
"""A long run of entries is handled in chunks of this many, which fit in a CPU core's cache."""

Entries = NDArray[np.void]

PAGE_ENTRIES = 256
_page_hashes: dict[str, NDArray[np.uint32]] = {}
"""By path, a hash of each page of every unsealed table that was found to be sound."""


def table_bytes(entries: int) -> int:
    return len(HEADER) + entries * ENTRY.itemsize


def seal_table(path: str, digest: str) -> None:
    """Seal a whole table in place, and make it durable."""
    with open(path, "r+b") as table:
        table.write(SEALED_HEADER)
        first = 0
        while data := table.read(CHUNK_ENTRIES * ENTRY.itemsize):
            entries = np.frombuffer(data, ENTRY).copy()
            seal(entries, np.arange(first, first + len(entries)), digest)
            table.seek(table_bytes(first))
            table.write(entries.tobytes())
            first += len(entries)
        table.flush()
        os.fsync(table.fileno())


def read_entries(files: Files, first: int, count: int) -> Entries:
    entries = np.empty(count, ENTRY)
    with naming_the_table(files), open_file(files.table) as table:
        header = table.read(len(HEADER))
        table.seek(table_bytes(first))
        if table.readinto(entries.view(np.uint8).data) != entries.nbytes:
            raise bad_table(files, "it is damaged")
        for at in range(0, count, CHUNK_ENTRIES):
            chunk = entries[at : at + CHUNK_ENTRIES]
            check(files, header, chunk, first + at + np.arange(len(chunk)))
    return entries


def check(files: Files, header: bytes, entries: Entries, positions: Ids) -> None:
    """Check entries that were just read from a table with this header, and unseal them in place."""
    if header == SEALED_HEADER:
        unseal(entries, positions, files.digest)
        sound = entries["offset"].max(initial=0) < MAX_OFFSET
    else:
        sound = header == HEADER and _as_first_hashed(files.table, entries, positions)
    if not sound:
        raise bad_table(files, "it is damaged")


def _as_first_hashed(path: str, entries: Entries, positions: Ids) -> bool:
    """Whether these are the entries of an unsealed table that has the hash that it is named for."""
    page_bytes = PAGE_ENTRIES * ENTRY.itemsize
    pages, inside = np.divmod(positions, PAGE_ENTRIES)
    with open_file(path) as table:
        if path not in _page_hashes:
            table.seek(len(HEADER))
            whole, found = xxhash.xxh3_64(), array("I")
            while data := table.read(page_bytes):
                whole.update(data)
                found.append(checksum(data))
            if whole.hexdigest() != Path(path).stem:
                return False
            _page_hashes[path] = np.frombuffer(found, np.uint32)
        for page in np.unique(pages).tolist():
            table.seek(len(HEADER) + page * page_bytes)
            data, own = table.read(page_bytes), pages == page
            if checksum(data) != _page_hashes[path][page]:
                return False
            if (np.frombuffer(data, ENTRY)[inside[own]] != entries[own]).any():
                return False
    return True


def record_offset(manifest: Manifest, record_id: int) -> int | None:
    """The record's byte offset in its (decompressed) file. Rows and bare ids have none."""
    number = int(holding(manifest.first_ids, np.array(record_id)))
    source = manifest.sources[number]
    if not source.files or source.files.columnar:
        return None
    entry = record_id - int(manifest.first_ids[number])
    read = partial(read_entries, source.files, entry, 1)
    return int((past_the_cache(read) if is_url(source.files.table) else read())["offset"][0])


@contextmanager
def naming_the_table(files: Files) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise ReadFailed(str(bad_table(files, str(error.strerror))), error.errno) from None


@contextmanager
def naming_the_object() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise unreadable(error.filename, error) from None


def bad_table(files: Files, why: str) -> DataError:
    return DataError(
        f"cannot use the index {files.table}: {why}. Keep its folder beside the manifest, or "
        "index the corpus again"
    )


def changed(files: Files, file: int, how: str) -> DataError:
    return DataError(
        f"{files.stored(file)} has changed since it was indexed: {how}. Restore the file, or "
        "index the corpus again and start a new run"
    )


def changed_across(files: Files, window: Sequence[Span]) -> DataError:
    how = (
        f"the record at byte {window[0].offset:,} differs from its checksum. It runs on as far as "
        f"{files.stored(window[-1].file)}, so the change may be in a later file"
    )
    return changed(files, window[0].file, how)


def resized(files: Files, file: int) -> DataError:
    return changed(files, file, f"it no longer has {files.sizes[file]:,} bytes")


def unreadable(path: str, error: OSError) -> DataError:
    return ReadFailed(
        f"cannot read {path}: {error.strerror or error}. Restore the file; if the corpus has "
        f"moved, set {ROOT_VARIABLE} to its folder",
        error.errno,
    )
