"""The table: one fixed-size entry for each record (or block) of a source, in id order.

An entry holds a checksum as well as a place. Every read is checked against it, so an edit is
noticed whatever the file's size and time stamp say, and a faithful copy always passes.
"""

import os
from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray
from xxhash import xxh3_64_intdigest

from samestep.core.errors import DataError
from samestep.data.manifest import Files

HEADER = b"samestep table 1"
ENTRY = np.dtype([("offset", "<u8"), ("length", "<u4"), ("checksum", "<u4")])
MAX_RECORD_BYTES = 2**30

Entries = NDArray[np.void]


def checksums(records: Sequence[bytes | memoryview]) -> NDArray[np.uint32]:
    return np.fromiter(map(xxh3_64_intdigest, records), np.uint64, len(records)).astype(np.uint32)


def entries(offsets: ArrayLike, lengths: ArrayLike, sums: NDArray[np.uint32]) -> Entries:
    made = np.empty(len(sums), ENTRY)
    made["offset"], made["length"], made["checksum"] = offsets, lengths, sums
    return made


def open_table(files: Files) -> int:
    remedy = "keep it beside the manifest, or index the corpus again"
    try:
        descriptor = os.open(files.table, os.O_RDONLY)
    except OSError as error:
        raise DataError(
            f"cannot open the index {files.table}: {error.strerror}; {remedy}"
        ) from None
    size = len(HEADER) + ENTRY.itemsize * sum(files.entries)
    if os.fstat(descriptor).st_size != size or os.pread(descriptor, len(HEADER), 0) != HEADER:
        os.close(descriptor)
        raise DataError(f"the index {files.table} is damaged; index the corpus again")
    return descriptor


def read_entries(table: int, first: int, count: int) -> Entries:
    start = len(HEADER) + first * ENTRY.itemsize
    return np.frombuffer(os.pread(table, count * ENTRY.itemsize, start), ENTRY)


def changed(files: Files, file: int, how: str) -> DataError:
    return DataError(
        f"{files.stored(file)} is not as it was indexed: {how}. Restore the file, or index the "
        "corpus again and start a new run"
    )


def unreadable(files: Files, file: int, error: OSError) -> DataError:
    return DataError(
        f"cannot read {files.stored(file)}: {error.strerror or error}. Restore the file; if the "
        "corpus has moved, set SAMESTEP_DATA_ROOT to its folder"
    )


def check_size(files: Files, file: int, size: int) -> None:
    if size != files.sizes[file]:
        raise changed(files, file, f"it has {size:,} bytes and had {files.sizes[file]:,}")
