"""Reads Parquet and Arrow rows, and caches the decoded blocks that are still being read.

The block order reads along several lanes at once, and each lane takes its rows from a window of a
few blocks. The cache is sized to hold every lane's window.
"""

import math
from bisect import bisect_right
from collections import OrderedDict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import lru_cache
from typing import Any, cast

from samestep.core.order.shuffle import Blocks, Ids
from samestep.data import formats, objects, table
from samestep.data.formats.base import Unsound
from samestep.data.formats.columnar import Columnar, Columns, Row
from samestep.data.manifest import Files, holding, starts
from samestep.data.partitions import parsed

FOOTERS, BOUNDS = 16, 8192
"""How many files' parsed footers are cached, and how many files' far smaller lists of blocks."""
SPARE_BYTES = 32 << 20
"""Blocks are kept up to this size even if no lane needs them."""


@dataclass(slots=True)
class _Kept:
    columns: Columns
    partitions: dict[str, Any]
    size: int
    unread: int


class BlockStore:
    """The rows of one source. Only one thread may use it at a time, and no file stays open."""

    def __init__(self, files: Files, counts: Sequence[int], blocks: Blocks) -> None:
        self._files, self._columnar = files, cast(Columnar, formats.load(files.layout))
        self._first_blocks, self._first_ids = starts(files.entries), starts(counts)
        self._open = lru_cache(FOOTERS)(self._columnar.open)
        self._bounds = lru_cache(BOUNDS)(self._read_bounds)
        self._kept: OrderedDict[int, _Kept] = OrderedDict()
        self._kept_bytes = 0
        # A window covers about this many stored blocks. A lane gets room for two more, since its
        # next window begins before the last is dropped.
        window = blocks.rows * blocks.window * self._first_blocks[-1] / self._first_ids[-1]
        self._per_lane, self._capacity = math.ceil(window) + 2, 1
        self.decoded_bytes = 0

    def fetch(self, ids: Ids, lanes: int) -> Sequence[Row]:
        self._capacity = max(lanes, 1) * self._per_lane
        files = holding(self._first_ids, ids)
        rows = ids - self._first_ids[files]
        places = [self._place(*pair) for pair in zip(files.tolist(), rows.tolist(), strict=True)]
        ready = self._decode_together(places) if self._files.in_store else {}
        return [self._row(*place, ready) for place in places]

    def close(self) -> None:
        self._kept.clear()
        self._open.cache_clear()

    def _read_bounds(self, file: int) -> tuple[int, Sequence[int]]:
        """The number of the file's first block, and the row at which each of its blocks starts."""
        first = int(self._first_blocks[file])
        rows = starts(table.read_entries(self._files, first, self._files.entries[file])["length"])
        if rows[-1] != self._first_ids[file + 1] - self._first_ids[file]:
            raise table.bad_table(self._files, "it is damaged")
        return first, rows.data

    def _place(self, file: int, row: int) -> tuple[int, int, int]:
        """The file, the number of the row's block, and the row's place in that block."""
        first, bounds = self._bounds(file)
        index = bisect_right(bounds, row) - 1
        return file, first + index, row - bounds[index]

    def _decode_together(self, places: list[tuple[int, int, int]]) -> dict[int, Any]:
        """Decodes the missing blocks on threads, so that their requests overlap."""
        missing = {number: file for file, number, _ in places if number not in self._kept}
        numbers = list(missing)[: self._capacity]
        with ThreadPoolExecutor(objects.REQUESTS_AT_ONCE, "samestep-blocks") as threads:
            blocks = threads.map(lambda number: self._decode(missing[number], number), numbers)
            return dict(zip(numbers, blocks, strict=True))

    def _row(self, file: int, number: int, row: int, ready: dict[int, Any]) -> Row:
        kept = self._kept.get(number) or self._keep(file, number, ready)
        self._kept.move_to_end(number)
        kept.unread -= 1
        if not kept.unread and self._kept_bytes > SPARE_BYTES:
            self._kept_bytes -= self._kept.pop(number).size
        return kept.columns, kept.partitions, row

    def _keep(self, file: int, number: int, ready: dict[int, Any]) -> _Kept:
        # A block is normally dropped once all its rows are read. That never happens if another rank
        # reads some of them, or if the job jumps to another step, so the oldest are dropped here.
        while len(self._kept) >= self._capacity and self._kept_bytes > SPARE_BYTES:
            self._kept_bytes -= self._kept.popitem(last=False)[1].size
        block = ready.pop(number) if number in ready else self._decode(file, number)
        columns, decoded = self._columnar.columns(block), block.get_total_buffer_size()
        given = self._files.partitions[file] if self._files.partitions else {}
        partitions = {name: parsed(given[name]) for name in given if name not in block.column_names}
        size = decoded + 1024 * len(columns)  # This allows for the Python objects around the data.
        self._kept[number] = _Kept(columns, partitions, size, block.num_rows)
        self._kept_bytes += size
        self.decoded_bytes += decoded
        return self._kept[number]

    def _decode(self, file: int, number: int) -> Any:
        files, columnar = self._files, self._columnar
        offset, rows, checksum = table.read_entries(files, number, 1).item()
        try:
            if objects.size_of(path := files.stored(file)) != files.sizes[file]:
                raise table.resized(files, file)
            with columnar.blaming_the_file():
                block = columnar.checked(self._open(path), offset, checksum)
        except OSError as error:
            raise table.unreadable(files.stored(file), error) from None
        except (Unsound, LookupError, ValueError) as error:
            raise table.changed(files, file, str(error)) from None
        if block is None or block.num_rows != rows:
            place = number - self._first_blocks[file]
            raise table.changed(files, file, f"block {place} differs from its checksum")
        return block
