"""The order: which record ids each step holds, as a pure function of (manifest, seed, step).

A step is a row of columns, which is cut into slots and the slots into ranks. What stands in a
column never depends on either cut, so a resize moves no data state:

    (step, column) -> place in the epoch     in sequence, or by lanes if any data is in blocks
                   -> (source, draw)         by the mixture's weights
                   -> (pass, place in it)    draw divided by the source's records
                   -> record id              by the source's shuffle for that pass

With one source, a pass is an epoch. Changing any output needs a new `ORDER_VERSION`.
"""

from bisect import bisect_left
from collections.abc import Callable, Sequence
from itertools import accumulate
from typing import Protocol

import numpy as np

from samestep.core.errors import UsageError
from samestep.core.order.lanes import Lanes
from samestep.core.order.mixture import Interleave
from samestep.core.order.shuffle import Blocks, BlockShuffle, FullShuffle, Ids, derive_key
from samestep.core.order.steps import (
    BatchRun,
    BatchSchedule,
    GlobalBatch,
    cut_holding,
    normalise,
    whole_number,
)
from samestep.core.reduce.tree import cut

ORDER_VERSION = 1
MAX_PLACES = 2**62


class Shape(Protocol):
    """All that the order needs to know about one source."""

    @property
    def counts(self) -> Sequence[int]: ...
    @property
    def weight(self) -> float: ...
    @property
    def blocks(self) -> Blocks | None: ...


class Corpus(Protocol):
    @property
    def sources(self) -> Sequence[Shape]: ...


class Order:
    """The record ids of every step. It needs no cluster and reads no file."""

    def __init__(
        self, manifest: Corpus, *, seed: int, global_batch: GlobalBatch, slots: int | None = None
    ) -> None:
        if not hasattr(manifest, "sources"):
            raise UsageError(f"Order needs a Manifest, not {manifest!r}; use Manifest.load(path)")
        self.seed = whole_number("seed", seed)
        self.batches = normalise(global_batch)
        self.slots = None if slots is None else whole_number("slots", slots, 1)
        sources = manifest.sources
        self._sizes = [sum(source.counts) for source in sources]
        if not self._sizes or not all(self._sizes):
            raise UsageError("the manifest has no records, so there is nothing to train on")
        *self._first_ids, self.records = accumulate(self._sizes, initial=0)
        self.lanes = max((source.blocks.lanes for source in sources if source.blocks), default=0)
        self._steps = BatchSchedule(self.records, self.batches)
        self._interleave = Interleave([source.weight for source in sources])
        self._shuffles = [self._shuffle(number, source) for number, source in enumerate(sources)]

    def ids(self, step: int, rank: int, world_size: int) -> Ids:
        """The ids that `rank` reads at `step`: those of its slots, one after another."""
        _check_index("rank", rank, "world_size", world_size)
        slots = self.slots or world_size
        ids: Ids = self.ahead(step, 1, cut(slots, world_size, rank), slots)[0]
        return ids

    def slot_ids(self, step: int, slot: int, slots: int) -> Ids:
        _check_index("slot", slot, "slots", slots)
        ids: Ids = self.ahead(step, 1, range(slot, slot + 1), slots)[0]
        return ids

    def ahead(self, step: int, steps: int, held: range, slots: int) -> Ids:
        """The ids of the slots `held`, one row a step, for up to `steps` steps from `step`.

        The rows end early where the size of a step changes or the epoch ends.
        """
        run = self._run_from(step)
        run = BatchRun(run.step, min(steps, run.steps), run.size, run.epoch, run.place)
        start, stop = (cut(run.size, slots, slot).start for slot in (held.start, held.stop))
        columns = np.arange(start, stop)
        if start == stop:
            return np.empty((run.steps, 0), np.int64)
        if self.lanes:
            places = self._lanes_of(run.epoch).places(run, columns)
        else:
            places = (run.place + np.arange(run.steps) * run.size)[:, None] + columns
        return self._ids_at(places.ravel(), run.epoch).reshape(places.shape)

    def size(self, step: int) -> int:
        """How many records `step` holds, over all ranks."""
        return self._run_from(step).size

    def epoch(self, step: int) -> int:
        return self._run_from(step).epoch

    def steps_in(self, epochs: int) -> int:
        """How many steps the first `epochs` epochs have together."""
        return self._steps.first_of(whole_number("epochs", epochs, 0))

    def occurrences(
        self, record_id: int, epoch: int, slots_at: Callable[[int], int]
    ) -> list[tuple[int, int]]:
        """Every (step, slot) of `epoch` that holds the record, given each step's slot count.

        There is exactly one, except in a mixture, where there may be none or several.
        """
        _check_index("record id", record_id, "the number of records", self.records)
        found = []
        for place in self._places_of(record_id, whole_number("epoch", epoch, 0)):
            step, column = self._find(place, epoch)
            slot = cut_holding(self.size(step), slots_at(step), np.array([column]))
            found.append((step, int(slot[0])))
        return sorted(found)

    def _shuffle(self, number: int, source: Shape) -> FullShuffle | BlockShuffle:
        key = derive_key("samestep order", self.seed, number)
        if source.blocks:
            return BlockShuffle(np.array(source.counts, np.int64), source.blocks, key)
        return FullShuffle(self._sizes[number], key)

    def _run_from(self, step: int) -> BatchRun:
        run = self._steps.run_from(whole_number("step", step, 0))
        if (run.epoch + 1) * self.records > MAX_PLACES:
            raise UsageError(f"step {step} is past the limit of 2**62 records in a run")
        return run

    def _lanes_of(self, epoch: int) -> Lanes:
        return Lanes(self._steps.runs_of(epoch), self.lanes)

    def _ids_at(self, places: Ids, epoch: int) -> Ids:
        if len(self._shuffles) == 1:  # What the loop below gives, without its copies.
            return self._shuffles[0].record_at(places, np.full(len(places), epoch))
        ids = np.empty_like(places)
        for source, indices, draws in self._interleave.split(places + epoch * self.records):
            passes, inside = np.divmod(draws, self._sizes[source])
            records = self._shuffles[source].record_at(inside, passes)
            ids[indices] = self._first_ids[source] + records
        return ids

    def _places_of(self, record_id: int, epoch: int) -> list[int]:
        source = bisect_left(self._first_ids, record_id + 1) - 1
        size = self._sizes[source]

        def drawn(places: int) -> int:
            return self._interleave.draws_before(source, epoch * self.records + places)

        first, last = drawn(0), drawn(self.records)
        passes = np.arange(first // size, -(-last // size))
        record = np.full(len(passes), record_id - self._first_ids[source])
        draws = passes * size + self._shuffles[source].place_of(record, passes)
        return [
            bisect_left(range(self.records + 1), draw + 1, key=drawn) - 1
            for draw in draws.tolist()
            if first <= draw < last
        ]

    def _find(self, place: int, epoch: int) -> tuple[int, int]:
        if self.lanes:
            return self._lanes_of(epoch).find(place)
        run = next(run for run in reversed(self._steps.runs_of(epoch)) if run.place <= place)
        steps, column = divmod(place - run.place, run.size)
        return run.step + steps, column


def _check_index(name: str, index: int, count_name: str, count: int) -> None:
    if whole_number(name, index, 0) >= whole_number(count_name, count, 1):
        raise UsageError(f"{name} must be less than {count_name} ({count}), not {index}")
