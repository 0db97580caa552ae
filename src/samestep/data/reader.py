"""Records by id, from any mix of sources."""

import os
from collections.abc import Sequence
from typing import Any

from samestep.core.order_shuffle import Ids
from samestep.data import table
from samestep.data.manifest import Manifest, holding, starts


class Reader:
    def __init__(self, manifest: Manifest) -> None:
        self._source = manifest.sources[0]
        self._firsts = starts(self._source.counts)

    def read(self, ids: Ids) -> Sequence[Any]:
        if not (files := self._source.files):
            return ids.copy()
        index, records = table.open_table(files), []
        try:
            for record, file in zip(ids.tolist(), holding(self._firsts, ids).tolist(), strict=True):
                offset, length, checksum = table.read_entries(index, record, 1).item()
                try:
                    with open(files.stored(file), "rb", buffering=0) as stream:
                        table.check_size(files, file, os.fstat(stream.fileno()).st_size)
                        records.append(os.pread(stream.fileno(), length, offset))
                except OSError as error:
                    raise table.unreadable(files, file, error) from None
                if table.checksums(records[-1:])[0] != checksum:
                    raise table.changed(files, file, f"the record at byte {offset:,} differs")
        finally:
            os.close(index)
        return records

    def offset(self, record_id: int) -> int | None:
        if not (files := self._source.files):
            return None
        index = table.open_table(files)
        try:
            return int(table.read_entries(index, record_id, 1)["offset"][0])
        finally:
            os.close(index)
