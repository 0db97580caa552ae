"""Reads records that are byte ranges, a batch at a time, with a fixed number of open files.

In a shuffled order a file is wanted in proportion to its records, and its last use says nothing
about its next. So the files with the most records stay open, and the rest are opened for one read.
"""

import os
from collections.abc import Sequence

import numpy as np

from samestep.core.order_shuffle import Ids
from samestep.data import table
from samestep.data._records import read_ranges
from samestep.data.manifest import Files, holding, starts

FILE = np.dtype([("descriptor", "i8"), ("size", "i8"), ("name", "i8")])
KEEP, BORROW = -1, -2
OTHER_SIZE, OTHER_BYTES = -1, -2


class RangeStore:
    """For one thread at a time."""

    def __init__(self, files: Files, descriptors: int, table_bytes: int) -> None:
        self._files = files
        self._firsts = starts(files.entries)
        records = int(self._firsts[-1])
        # A table that fits is held whole, which saves one of each record's two reads.
        fits = table.table_bytes(records) <= table_bytes
        self._table = table.read_entries(files, 0, records if fits else 0)
        names = [os.fsencode(files.stored(file)) + b"\0" for file in range(len(files.paths))]
        names.append(os.fsencode(files.table) + b"\0")
        self._names = b"".join(names)
        self._known = np.empty(len(names), FILE)  # The table is read like any file, and is last.
        self._known["name"] = starts(map(len, names))[:-1]
        self._known["size"] = [*files.sizes, table.table_bytes(records)]
        self._known["descriptor"] = BORROW
        self._known["descriptor"][np.argsort(files.entries)[::-1][:descriptors]] = KEEP
        self._known["descriptor"][-1] = KEEP

    def fetch(self, ids: Ids, lanes: int) -> Sequence[bytes]:
        entries, which = self._entries(ids), holding(self._firsts, ids)
        if (entries["offset"] + entries["length"] > self._known["size"][which]).any():
            raise table.bad_table(self._files, "it is damaged")
        records, failed, fault = read_ranges(self._known, self._names, which, entries, True)
        if not fault:
            return records
        file = int(which[failed])
        if fault == OTHER_BYTES:
            how = f"the record at byte {entries['offset'][failed]:,} differs from its checksum"
            raise table.changed(self._files, file, how)
        if fault == OTHER_SIZE:
            raise table.resized(self._files, file)
        raise table.unreadable(self._files, file, fault)

    def close(self) -> None:
        descriptors = self._known["descriptor"]
        for descriptor in descriptors[descriptors >= 0].tolist():
            os.close(descriptor)
        descriptors[:] = BORROW

    def _entries(self, ids: Ids) -> table.Entries:
        if len(self._table):
            return self._table.take(ids)
        wanted = np.empty(len(ids), table.ENTRY)
        wanted["offset"] = len(table.HEADER) + ids * table.ENTRY.itemsize
        wanted["length"] = table.ENTRY.itemsize
        last = np.full(len(ids), len(self._known) - 1)
        found, _, fault = read_ranges(self._known, self._names, last, wanted, False)
        if fault:
            raise table.bad_table(self._files, os.strerror(fault) if fault > 0 else "it is damaged")
        return np.frombuffer(b"".join(found), table.ENTRY)
