"""The table: one fixed-size entry for each record (or block) of a source, in id order.

An entry holds a checksum as well as a place. Every read is checked against it, so an edit is
noticed whatever the file's size and time stamp say, and a faithful copy always passes.

That checksum cannot tell whether the entry itself is the right one. So a finished table is sealed
(see seal.py). The tables of version 1 manifests are not sealed, so they are hashed whole before
they are used.
"""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import xxhash
from numpy.typing import NDArray

from samestep.core.errors import DataError
from samestep.core.order.shuffle import Ids
from samestep.data.manifest import ROOT_VARIABLE, Files, Manifest, holding
from samestep.data.objects import open_file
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

_hashed: set[tuple[str, int, int]] = set()
"""The path, inode and time of last change of each unsealed table that was found to be sound."""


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
        table.seek(table_bytes(first))
        if table.readinto(entries.view(np.uint8).data) != entries.nbytes:
            raise bad_table(files, "it is damaged")
        descriptor = None if is_url(files.table) else table.fileno()
        for at in range(0, count, CHUNK_ENTRIES):
            chunk = entries[at : at + CHUNK_ENTRIES]
            check(files, descriptor, chunk, first + at + np.arange(len(chunk)))
    return entries


def check(files: Files, descriptor: int | None, entries: Entries, positions: Ids) -> None:
    """Check entries that were just read through `descriptor`, and unseal them in place.

    A table in an object store has no descriptor, and must be a sealed one.
    """
    if descriptor is None or (header := os.pread(descriptor, len(HEADER), 0)) == SEALED_HEADER:
        unseal(entries, positions, files.digest)
        sound = entries["offset"].max(initial=0) < MAX_OFFSET
    else:
        sound = header == HEADER and _matches_its_name(files.table, descriptor, entries)
    if not sound:
        raise bad_table(files, "it is damaged")


def _matches_its_name(path: str, descriptor: int, entries: Entries) -> bool:
    """Whether an unsealed table still has the hash that it is named for."""
    status = os.fstat(descriptor)
    stamp = path, status.st_ino, status.st_ctime_ns
    # A failing disk can return zeros without changing the time stamp, and a zeroed entry looks like
    # an empty record. So such an entry has the table hashed again.
    zeros = not entries["offset"][entries["length"] == 0].all()
    if stamp in _hashed and not zeros:
        return True
    whole, at = xxhash.xxh3_64(), len(HEADER)
    while data := os.pread(descriptor, CHUNK_ENTRIES * ENTRY.itemsize, at):
        whole.update(data)
        at += len(data)
    if sound := whole.hexdigest() == Path(path).stem:
        _hashed.add(stamp)
    return sound


def record_offset(manifest: Manifest, record_id: int) -> int | None:
    """The record's byte offset in its (decompressed) file. Rows and bare ids have none."""
    number = int(holding(manifest.first_ids, np.array(record_id)))
    source = manifest.sources[number]
    if not source.files or source.files.columnar:
        return None
    entry = record_id - int(manifest.first_ids[number])
    return int(read_entries(source.files, entry, 1)["offset"][0])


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
