"""The table: one fixed-size entry for each record (or block) of a source, in id order.

An entry holds a checksum as well as a place. Every read is checked against it, so an edit is
noticed whatever the file's size and time stamp say, and a faithful copy always passes.
"""

import os

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import DataError
from samestep.data.manifest import ROOT_VARIABLE, Files, Manifest, holding

HEADER = b"samestep table 1"
ENTRY = np.dtype([("offset", "<u8"), ("length", "<u4"), ("checksum", "<u4")])
"""A record's length is in bytes and a block's in rows."""
MAX_RECORD_BYTES = 2**30

Entries = NDArray[np.void]


def table_bytes(entries: int) -> int:
    return len(HEADER) + entries * ENTRY.itemsize


def read_entries(files: Files, first: int, count: int) -> Entries:
    try:
        with open(files.table, "rb") as table:
            header = table.read(len(HEADER))
            table.seek(table_bytes(first))
            data = table.read(count * ENTRY.itemsize)
    except OSError as error:
        raise bad_table(files, str(error.strerror)) from None
    if header != HEADER or len(data) != count * ENTRY.itemsize:
        raise bad_table(files, "it is damaged")
    return np.frombuffer(data, ENTRY)


def record_offset(manifest: Manifest, record_id: int) -> int | None:
    """The record's byte offset in its (decompressed) file. Rows and bare ids have none."""
    number = int(holding(manifest.first_ids, np.array(record_id)))
    source = manifest.sources[number]
    if not source.files or source.blocks:
        return None
    entry = record_id - int(manifest.first_ids[number])
    return int(read_entries(source.files, entry, 1)["offset"][0])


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


def resized(files: Files, file: int) -> DataError:
    return changed(files, file, f"it no longer has {files.sizes[file]:,} bytes")


def unreadable(files: Files, file: int, errno: int) -> DataError:
    return DataError(
        f"cannot read {files.stored(file)}: {os.strerror(errno)}. Restore the file; if the "
        f"corpus has moved, set {ROOT_VARIABLE} to its folder"
    )
