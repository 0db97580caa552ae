"""What a worker reads: the ids and records of its slots, worked out ahead of the steps.

The work is done a stretch at a time. A stretch is this rank's share of some consecutive steps, and
a thread reads the next one while the program uses the current one.

Working ahead never changes an answer, which is always what the order and the files give for that
step and slot. A read error that is met early is raised only in the step that it belongs to. No file
is touched until the program first asks for records, and no record of a skipped step is read.
"""

import sys
import threading
from collections.abc import Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import DataError
from samestep.core.order.order import Order
from samestep.core.order.shuffle import Ids
from samestep.core.order.steps import cut_starts
from samestep.data.manifest import Manifest, Source
from samestep.data.read_thread import ReadThread
from samestep.data.reader import Reader
from samestep.data.retry import of_the_job

STRETCH_IDS = 16384
STRETCH_RECORDS, STRETCH_BYTES = 2048, 512 << 10
"""Limits on a stretch of several steps. Two stretches should fit in a CPU core's own cache."""
STORE_STRETCH_BYTES = 16 << 20
"""All lanes begin their next blocks at once, and an object store needs time to send them."""
_CLOSE_S = 5.0


@dataclass(slots=True)
class _Stretch:
    """This rank's share of some consecutive steps of one size."""

    steps: range
    bounds: list[int]
    """Where each slot starts within this rank's share of a step, and where the last ends."""
    ids: Ids
    stored: Future[Sequence[Any]] | None = None


class Feed:
    """Safe to share between threads."""

    def __init__(
        self,
        manifest: Manifest,
        order: Order,
        skips: Sequence[tuple[int, int]] = (),
        limit: int = sys.maxsize,
    ) -> None:
        """`skips` has the start and stop of each run of steps that the job leaves out.

        No step from `limit` on is read ahead.
        """
        self._limit = limit
        self._manifest, self._order, self._skips = manifest, order, sorted(skips)
        self._lock = threading.RLock()
        self._held, self._slots = range(0), 0
        self._now = _Stretch(range(0), [0], np.empty(0, np.int64))
        self._next: _Stretch | None = None
        self._thread: ReadThread | None = None

    def expect(self, step: int, held: range, slots: int) -> None:
        """Say which slots this rank holds at `step`. A hint: it never changes an answer."""
        with self._lock:
            if held != self._held or slots != self._slots:
                self._held, self._slots = held, slots
            elif step in self._now.steps:
                return
            elif self._next and step in self._next.steps:
                self._now, self._next = self._next, None
                return
            self._forget()
            self._now = self._plan(step, 1 if self._thread else STRETCH_IDS)

    def unskipped(self, step: int) -> range:
        """The first run of steps from `step` on that are not skipped."""
        for start, stop in self._skips:
            if step < start:
                return range(step, start)
            step = max(step, stop)
        return range(step, sys.maxsize)

    def ids(self, step: int, slot: int, slots: int) -> Ids:
        with self._lock:
            if (span := self._span(step, slot, slots)) is None:
                return self._order.slot_ids(step, slot, slots)
            return self._now.ids[span].copy()

    def records(self, step: int, slot: int, slots: int, *, among: int = 1) -> Sequence[Any]:
        """Raises `DataError` if a file that holds one of them has changed or gone.

        A caller that does not use `expect` says `among` how many neighbouring slots it reads.
        """
        with self._lock:
            if (span := self._span(step, slot, slots)) is None:
                ids = self._order.slot_ids(step, slot, slots)
                lanes = self._order.lanes_read(step, len(ids) * max(among, 1)) if len(ids) else 1
                return self.reader.decode(ids, self._fetch(ids, lanes), step)
            if self._now.stored is None and len(self._now.steps) > 1:
                self._now = self._plan(step, 1)  # The program is waiting, so read this step alone.
                return self.records(step, slot, slots)
            if self._next is None:
                self._read_ahead(self._now)
                if (following := self.unskipped(self._now.steps.stop).start) < self._limit:
                    self._next = self._plan(following, 2 * len(self._now.steps))
                    self._read_ahead(self._next)
            ids = self._now.ids[span]
            try:
                stored = self._read_ahead(self._now).result()[span]
            # The error may have gone away, or may concern another step or slot of the stretch. So
            # this slot is read again by itself.
            except DataError:
                stored = self._fetch(ids, self._lanes(self._now))
            return self.reader.decode(ids, stored, step)

    def sources(self, step: int, slot: int, slots: int) -> NDArray[np.str_]:
        return self._manifest.source_names(self.ids(step, slot, slots), step)

    @cached_property
    def reader(self) -> Reader:
        return Reader(self._manifest)

    def close(self) -> None:
        """Leaves the files open if a read hangs. Nobody needs it, and the program must go on."""
        self._forget()
        self._slots = 0
        thread, self._thread = self._thread, None
        is_idle = thread is None or thread.close()
        if "reader" in vars(self) and is_idle:
            self.reader.close()

    def _fetch(self, ids: Ids, lanes: int) -> Sequence[Any]:
        with of_the_job():
            return self.reader.fetch(ids, lanes)

    def _span(self, step: int, slot: int, slots: int) -> slice | None:
        """Where the slot lies in the current stretch, or None if `expect` did not announce it."""
        if slots != self._slots or slot not in self._held:
            return None
        self.expect(step, self._held, slots)
        now, index = self._now, slot - self._held.start
        row = (step - now.steps.start) * now.bounds[-1]
        return slice(row + now.bounds[index], row + now.bounds[index + 1])

    def _plan(self, step: int, steps: int) -> _Stretch:
        size = self._order.size(step)
        most = self._records_ahead if self._thread else STRETCH_IDS
        edges = cut_starts(size, self._slots, np.arange(self._held.start, self._held.stop + 1))
        bounds = (edges - edges[0]).tolist()
        stop = min(self.unskipped(step).stop, self._limit)
        steps = min(steps, most // max(1, bounds[-1]), stop - step)
        ids = self._order.ahead(step, max(1, steps), self._held, self._slots)
        return _Stretch(range(step, step + len(ids)), bounds, ids.ravel())

    @cached_property
    def _records_ahead(self) -> int:
        """How many records fit in a stretch, if all came from the source with the largest ones."""
        return min(map(_most_ahead, self._manifest.sources))

    def _read_ahead(self, stretch: _Stretch) -> Future[Sequence[Any]]:
        if stretch.stored is None:
            self._thread = self._thread or ReadThread(_CLOSE_S)
            read = partial(self.reader.fetch_once, stretch.ids, self._lanes(stretch))
            stretch.stored = self._thread.submit(read)
        return stretch.stored

    def _lanes(self, stretch: _Stretch) -> int:
        """At most how many of the block order's lanes the stretch reads from."""
        return self._order.lanes_read(stretch.steps.start, stretch.bounds[-1])

    def _forget(self) -> None:
        for stretch in (self._now, self._next):
            if stretch and stretch.stored:
                stretch.stored.cancel()
        self._next = None


def _most_ahead(source: Source) -> int:
    if not (files := source.files):
        return STRETCH_RECORDS
    records = sum(source.counts)
    if files.in_store:
        size = files.record_bytes or sum(files.sizes)
        return min(STRETCH_IDS, STORE_STRETCH_BYTES * records // (size + 1))
    most = min(STRETCH_RECORDS, STRETCH_BYTES * records // (sum(files.sizes) + 1))
    # A row keeps its whole block in memory.
    return min(most, source.blocks.rows) if source.blocks and files.columnar else most
