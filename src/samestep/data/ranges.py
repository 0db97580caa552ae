"""Reads records that are byte ranges, a batch at a time, with a fixed number of open files.

In a shuffled order a file is wanted in proportion to its records, and its last use says nothing
about its next. So the files with the most records stay open, and the rest are opened for one read.
"""

import os
from collections.abc import Sequence
from functools import cached_property

import numpy as np

from samestep.core.order.shuffle import Blocks, Ids
from samestep.data import objects, table
from samestep.data._records import checksum, read_ranges
from samestep.data.manifest import Files, holding, starts
from samestep.data.windows import JoinedFiles
from samestep.system.paths import is_url

# These match _records.c. A file that is not open has KEEP or BORROW in place of a descriptor, which
# says whether it stays open after its next read. OTHER_SIZE and OTHER_BYTES are the faults of a
# file whose size or content has changed.
FILE = np.dtype([("descriptor", "i8"), ("size", "i8"), ("name", "i8")])
KEEP, BORROW = -1, -2
OTHER_SIZE, OTHER_BYTES = -1, -2
_Outcome = tuple[list[bytes], int, int]


class RangeStore:
    """The records of one source. Only one thread may use it at a time."""

    def __init__(
        self, files: Files, blocks: Blocks | None, descriptors: int, table_bytes: int
    ) -> None:
        self._files, self._blocks = files, blocks
        self._cached_blocks: dict[int, None] = {}  # Their first ids, oldest first.
        self._firsts = starts(files.entries)
        records = int(self._firsts[-1])
        # A table that fits is held whole, which saves one of each record's two reads.
        fits = table.table_bytes(records) <= table_bytes
        self._table = table.read_entries(files, 0, records) if fits else None
        self._paths = [*map(files.stored, range(len(files.paths))), files.table]
        self._in_store = np.array([is_url(path) for path in self._paths])
        names = [os.fsencode(path) + b"\0" for path in self._paths]
        self._names = b"".join(names)
        self._known = np.empty(len(names), FILE)  # The table is read like any file, and is last.
        self._known["name"] = starts(map(len, names))[:-1]
        self._known["size"] = [*files.sizes, table.table_bytes(records)]
        self._known["descriptor"] = BORROW
        wanted = [*files.entries, 0 if fits else records + 1]
        self._known["descriptor"][np.argsort(wanted)[::-1][:descriptors]] = KEEP

    def fetch(self, ids: Ids, lanes: int) -> Sequence[bytes]:
        entries, which = self._entries(ids), holding(self._firsts, ids)
        if self._blocks and self._files.in_store:
            self._cache_blocks(ids, which, self._blocks)
        beyond = entries["offset"] + entries["length"] > self._known["size"][which]
        if not beyond.any():
            return self._read(which, entries, verify=True)
        if not self._files.headers:
            raise table.bad_table(self._files, "it is damaged")
        joined = self._read_across_files(which[beyond], entries[beyond])
        # A zeroed entry reads no bytes. The joined records fill those gaps below.
        entries[beyond] = 0
        records = self._read(which, entries, verify=True)
        for place, record in zip(np.flatnonzero(beyond).tolist(), joined, strict=True):
            records[place] = record
        return records

    def close(self) -> None:
        descriptors = self._known["descriptor"]
        for descriptor in descriptors[descriptors >= 0].tolist():
            os.close(descriptor)
        descriptors[:] = BORROW

    def _cache_blocks(self, ids: Ids, which: Ids, blocks: Blocks) -> None:
        """Asks the store for the whole of each new block, since its other records are due soon."""
        firsts = np.unique(ids - (ids - self._firsts[which]) % blocks.rows).tolist()
        new = [first for first in firsts if first not in self._cached_blocks]
        remembered = [*self._cached_blocks, *new][-2 * blocks.window * blocks.lanes :]
        self._cached_blocks = dict.fromkeys(remembered)
        files = holding(self._firsts, begins := np.array(new, np.int64))
        ends = np.minimum(begins + blocks.rows, self._firsts[files + 1])
        head, tail = self._entries(begins), self._entries(ends - 1)
        stops = np.minimum(tail["offset"] + tail["length"], self._known["size"][files])
        spans = np.stack([files, head["offset"], stops], axis=1).astype(np.int64).tolist()
        with table.naming_the_object():
            objects.cache_ranges([(self._paths[file], at, stop - at) for file, at, stop in spans])

    def _read(self, which: Ids, entries: table.Entries, *, verify: bool) -> list[bytes]:
        records, failed, fault = self._read_ranges(which, entries, verify)
        if not fault:
            return records
        file = int(which[failed])
        if fault == OTHER_BYTES:
            how = f"the record at byte {entries['offset'][failed]:,} differs from its checksum"
            raise table.changed(self._files, file, how)
        if fault == OTHER_SIZE:
            raise table.resized(self._files, file)
        raise table.unreadable(self._files.stored(file), OSError(fault, os.strerror(fault)))

    def _read_ranges(self, which: Ids, entries: table.Entries, verify: bool) -> _Outcome:
        """The records, and the index and code of the first fault."""
        if not self._in_store[which].any():
            return read_ranges(self._known, self._names, which, entries, verify)
        places, listed = [self._paths[file] for file in which.tolist()], entries.tolist()
        with table.naming_the_object():
            records = objects.read_ranges(
                [(path, at, length) for path, (at, length, _) in zip(places, listed, strict=True)]
            )
        for index, (record, (_, length, right)) in enumerate(zip(records, listed, strict=True)):
            if len(record) != length or (verify and checksum(record) != right):
                return records, index, OTHER_BYTES if len(record) == length else OTHER_SIZE
        return records, 0, 0

    @cached_property
    def _joined(self) -> JoinedFiles:
        return JoinedFiles(self._files.sizes, self._files.headers)

    def _read_across_files(self, which: Ids, entries: table.Entries) -> list[bytes]:
        windows = [
            list(self._joined.spans(file, offset, length))
            for file, (offset, length, _) in zip(which.tolist(), entries.tolist(), strict=True)
        ]
        every = [span for window in windows for span in window]
        wanted = np.array([(span.offset, span.length, 0) for span in every], table.ENTRY)
        parts = iter(self._read(np.array([span.file for span in every]), wanted, verify=False))
        records = [b"".join([next(parts) for _ in window]) for window in windows]
        for record, window, right in zip(records, windows, entries["checksum"], strict=True):
            if checksum(record) != right:
                raise table.changed_across(self._files, window)
        return records

    def _entries(self, ids: Ids) -> table.Entries:
        if self._table is not None:
            return self._table.take(ids)
        wanted = np.empty(1 + len(ids), table.ENTRY)  # The header is as long as an entry.
        wanted["offset"] = np.append(0, len(table.HEADER) + ids * table.ENTRY.itemsize)
        wanted["length"] = table.ENTRY.itemsize
        last = np.full(len(wanted), len(self._known) - 1)
        found, _, fault = self._read_ranges(last, wanted, False)
        with table.naming_the_table(self._files):
            if fault == OTHER_SIZE:
                raise table.bad_table(self._files, "it is damaged")
            if fault:
                raise OSError(fault, os.strerror(fault))
            entries = np.frombuffer(bytearray().join(found[1:]), table.ENTRY)
            table.check(self._files, found[0], entries, ids)
        return entries
