"""The order: which record ids each step holds, as a pure function of (manifest, seed, step).

A step is a row of columns, which is cut into slots and the slots into ranks. What stands in a
column never depends on either cut, so a resize moves no data state:

    step           -> phase                  by the steps at which phases begin
    (step, column) -> place in the epoch     in sequence, or by lanes if any data is in blocks
                   -> (source, draw)         by the weights, among the draws that are still unread
                   -> (pass, place in it)    draw divided by the source's records
                   -> record id              by the source's shuffle for that pass

Each phase begins an epoch. With one source and one phase, a pass is an epoch. Changing any output
needs a new `ORDER_VERSION`.
"""

import math
from bisect import bisect_right
from collections.abc import Callable, Mapping, Sequence
from itertools import accumulate
from typing import Protocol

import numpy as np

from samestep.core.errors import UsageError
from samestep.core.order.phase import Phase
from samestep.core.order.shuffle import Blocks, BlockShuffle, FullShuffle, Ids, derive_key
from samestep.core.order.steps import (
    BatchRun,
    GlobalBatch,
    batches_within,
    cut_holding,
    normalise,
    whole_number,
)
from samestep.core.order.unread import Unread
from samestep.core.reduce.tree import cut

ORDER_VERSION = 1
MAX_PLACES = 2**62


class Shape(Protocol):
    """All that the order needs to know about one source."""

    @property
    def counts(self) -> Sequence[int]: ...
    @property
    def blocks(self) -> Blocks | None: ...


class Corpus(Protocol):
    @property
    def sources(self) -> Sequence[Shape]: ...
    @property
    def weights(self) -> Mapping[int, Mapping[int, float]]:
        """By the first step of each phase, the weights of its sources, by their numbers."""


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
        self._lanes = [source.blocks.lanes if source.blocks else 0 for source in sources]
        self.lanes = max(self._lanes)
        self._shuffles = [self._shuffle(number, source) for number, source in enumerate(sources)]
        self._first_steps = list(manifest.weights)
        self._stops = [*self._first_steps[1:], math.inf]
        self._first_epochs, self._phases = self._plan(manifest.weights)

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

        The rows end early where the size of a step changes, or the epoch or the phase ends.
        """
        phase, run = self._run_from(step)
        run = run._replace(steps=min(steps, run.steps))
        start, stop = (cut(run.size, slots, slot).start for slot in (held.start, held.stop))
        ids = np.empty(run.steps * (stop - start), np.int64)
        if start < stop:
            for source, indices, draws in self._phases[phase].draws(run, np.arange(start, stop)):
                passes, inside = np.divmod(draws, self._sizes[source])
                records = self._shuffles[source].record_at(inside, passes)
                ids[indices] = self._first_ids[source] + records
        return ids.reshape(run.steps, stop - start)

    def size(self, step: int) -> int:
        """How many records `step` holds, over all ranks."""
        return self._run_from(step)[1].size

    def epoch(self, step: int) -> int:
        phase, run = self._run_from(step)
        return self._first_epochs[phase] + run.epoch

    def epoch_records(self, epoch: int) -> int:
        """How many records the epoch holds, unless the next phase cuts it short."""
        return self._phases[self._phase_of(epoch)].records

    def steps_in(self, epochs: int) -> int:
        """How many steps the first `epochs` epochs have together."""
        phase = self._phase_of(whole_number("epochs", epochs, 0))
        own_steps = self._phases[phase].steps.first_of(epochs - self._first_epochs[phase])
        return self._first_steps[phase] + own_steps

    def occurrences(
        self, record_id: int, epoch: int, slots_at: Callable[[int], int]
    ) -> list[tuple[int, int]]:
        """Every (step, slot) of `epoch` that holds the record, given each step's slot count.

        There is exactly one, except in a mixture or with phases, where there may be none or
        several.
        """
        _check_index("record id", record_id, "the number of records", self.records)
        at = self._phase_of(whole_number("epoch", epoch, 0))
        phase, epoch = self._phases[at], epoch - self._first_epochs[at]
        source = bisect_right(self._first_ids, record_id) - 1
        if source not in phase.sources:
            return []
        span, size = phase.span(source, epoch), self._sizes[source]
        passes = np.arange(span.start // size, -(-span.stop // size))
        record = np.full(len(passes), record_id - self._first_ids[source])
        draws = passes * size + self._shuffles[source].place_of(record, passes)
        found = []
        for own_step, column in phase.find(source, draws, epoch):
            if (step := self._first_steps[at] + own_step) < self._stops[at]:
                slot = cut_holding(self.size(step), slots_at(step), np.array([column]))
                found.append((step, int(slot[0])))
        return sorted(found)

    def _plan(self, phases: Mapping[int, Mapping[int, float]]) -> tuple[list[int], list[Phase]]:
        """Each phase's first epoch, and the phases."""
        unread = dict.fromkeys(range(len(self._sizes)), Unread())
        first_epochs, planned = [0], []
        for (first, weights), stop in zip(phases.items(), self._stops, strict=True):
            phase = Phase(
                weights,
                unread,
                batches_within(self.batches, first, stop),
                records=sum(self._sizes[source] for source in weights),
                lanes=max(self._lanes[source] for source in weights),
            )
            planned.append(phase)
            if stop < math.inf:
                last = _checked(phase, int(stop) - first - 1, len(phases))
                first_epochs.append(first_epochs[-1] + last.epoch + 1)
                unread |= phase.left_after(int(stop) - first)
        return first_epochs, planned

    def _shuffle(self, number: int, source: Shape) -> FullShuffle | BlockShuffle:
        key = derive_key("samestep order", self.seed, number)
        if source.blocks:
            return BlockShuffle(np.array(source.counts, np.int64), source.blocks, key)
        return FullShuffle(self._sizes[number], key)

    def _phase_of(self, epoch: int) -> int:
        return bisect_right(self._first_epochs, epoch) - 1

    def _run_from(self, step: int) -> tuple[int, BatchRun]:
        """The step's phase, and the longest run from the step, as that phase counts it."""
        at = bisect_right(self._first_steps, whole_number("step", step, 0)) - 1
        run = _checked(self._phases[at], step - self._first_steps[at], len(self._phases))
        if run.steps > self._stops[at] - step:
            run = run._replace(steps=int(self._stops[at]) - step)
        return at, run


def _checked(phase: Phase, step: int, phases: int) -> BatchRun:
    """The run from this step of the phase, provided that every draw fits in 64 bits."""
    run = phase.steps.run_from(step)
    if (run.epoch + 1) * phase.records > MAX_PLACES // phases:
        raise UsageError(f"step {step} is past the limit of 2**62 records in a run")
    return run


def _check_index(name: str, index: int, count_name: str, count: int) -> None:
    if whole_number(name, index, 0) >= whole_number(count_name, count, 1):
        raise UsageError(f"{name} must be less than {count_name} ({count}), not {index}")
