"""Reads records by their ids, from any mix of sources.

Reading has two halves. `fetch` waits for the disk and returns immutable values, which may be read
ahead and kept. `decode` makes fresh records from them on each call. So if a program changes its
records, a retry of the step still gets the original ones.
"""

import os
import resource
import sys
import threading
from bisect import bisect_right
from collections.abc import Collection, Sequence
from functools import partial
from typing import Any, Protocol, cast

import numpy as np

from samestep.core.errors import DataError
from samestep.core.order.shuffle import Ids
from samestep.data import formats
from samestep.data.manifest import Files, Manifest, Source, holding
from samestep.data.objects import machine_cache, past_the_cache
from samestep.data.ranges import RangeStore
from samestep.data.retry import retrying

MAX_DESCRIPTORS, MAX_TABLE_BYTES = 4096, 32 << 20
"""Limits on open files and on the tables held in memory, for all sources together."""
ASIDE_SHARE = 8
"""One in so many of those open files is kept for an evaluation."""


class Store(Protocol):
    def fetch(self, ids: Ids, lanes: int) -> Sequence[Any]: ...
    def close(self) -> None: ...


class Reader:
    """Safe to share between threads."""

    def __init__(self, manifest: Manifest, *, is_aside: bool = False) -> None:
        """A reader that `is_aside` is open for a while beside the one that training uses."""
        self._manifest, self._is_aside = manifest, is_aside
        self._lock = threading.Lock()
        self._decoders = [
            formats.load(source.files.layout).decode if source.files else _just_ids
            for source in manifest.sources
        ]
        self._first_steps = list(manifest.weights)
        self._common = [_common(manifest, own) for own in manifest.weights.values()]
        self._stores: dict[int, Store] = {}
        self._has_read = False

    def read(self, ids: Ids, step: int = 0) -> Sequence[Any]:
        return self.decode(ids, self.fetch(ids), step)

    def fetch(self, ids: Ids, lanes: int = 1) -> Sequence[Any]:
        """The stored form of these records. If a file cannot be read, it retries for a while.

        `lanes` is how many of the block order's lanes the caller reads from, which decides how many
        decoded blocks are worth keeping.
        """
        return retrying(lambda: self.fetch_once(ids, lanes), worked_before=self._has_read)

    def fetch_once(self, ids: Ids, lanes: int) -> Sequence[Any]:
        with self._lock:
            if len(self._decoders) == 1:
                return self._fetch(0, ids, lanes)
            stored: list[Any] = [None] * len(ids)
            for source, places in self._by_source(ids):
                for place, item in zip(
                    places, self._fetch(source, ids[places], lanes), strict=True
                ):
                    stored[place] = item
            return stored

    def decode(self, ids: Ids, stored: Sequence[Any], step: int = 0) -> Sequence[Any]:
        """The type of the result follows from the step's phase, and never from the ids."""
        if (common := self._common[bisect_right(self._first_steps, step) - 1]) is not None:
            return self._decoders[common](stored)
        records = list(stored)
        for source, places in self._by_source(ids):
            decoded = self._decoders[source]([stored[place] for place in places])
            for place, record in zip(places, decoded, strict=True):
                records[place] = record
        return records

    @property
    def decoded_bytes(self) -> int:
        """The size of all blocks decoded so far."""
        return sum(getattr(store, "decoded_bytes", 0) for store in self._stores.values())

    def close(self) -> None:
        with self._lock:
            while self._stores:
                self._stores.popitem()[1].close()

    def _by_source(self, ids: Ids) -> list[tuple[int, list[int]]]:
        places: dict[int, list[int]] = {}
        for place, source in enumerate(holding(self._manifest.first_ids, ids).tolist()):
            places.setdefault(source, []).append(place)
        return list(places.items())

    def _fetch(self, number: int, ids: Ids, lanes: int) -> Sequence[Any]:
        source = self._manifest.sources[number]
        if not source.files:
            return cast(list[int], ids.tolist())
        read = partial(self._from_store, number, source.files, ids, lanes)
        stored = past_the_cache(read) if source.files.in_store else read()
        self._has_read = True
        return stored

    def _from_store(self, number: int, files: Files, ids: Ids, lanes: int) -> Sequence[Any]:
        if number not in self._stores:
            self._stores[number] = self._open(self._manifest.sources[number], files)
        try:
            return self._stores[number].fetch(ids - self._manifest.first_ids[number], lanes)
        except DataError:
            self._stores.pop(number).close()  # Its open files and its footers may be stale.
            raise

    def _open(self, source: Source, files: Files) -> Store:
        if files.in_store and not source.blocks and sum(files.sizes) > machine_cache().size:
            _advise_blocks(source.name)
        if source.blocks and files.columnar:
            from samestep.data.blocks import BlockStore  # It imports pyarrow, which is heavy.

            return BlockStore(files, source.counts, source.blocks)
        allowed = min(resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4, MAX_DESCRIPTORS)
        allowed = allowed // ASIDE_SHARE if self._is_aside else allowed - allowed // ASIDE_SHARE
        sources = len(self._decoders)
        return RangeStore(files, source.blocks, allowed // sources, MAX_TABLE_BYTES // sources)


def _common(manifest: Manifest, numbers: Collection[int]) -> int | None:
    """A source whose format can decode the records of all these, as one array if it makes one."""

    def kind(number: int) -> object:
        files = manifest.sources[number].files
        if files and not files.layout.window:
            return number
        return files and (files.layout.dtype, files.layout.window)

    return min(numbers) if len(set(map(kind, numbers))) == 1 else None


def _advise_blocks(name: str) -> None:
    if os.environ.get("RANK", "0") == "0":
        print(
            f"samestep: {name} is larger than the cache, and fully shuffled, so most records cost "
            "a request to the store. For a new job, index it with --in-blocks",
            file=sys.stderr,
        )


def _just_ids(stored: Sequence[int]) -> Sequence[Any]:
    return cast(Sequence[Any], np.array(stored, np.int64))
