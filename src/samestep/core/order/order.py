"""The order: which record ids each step holds, as a pure function of (manifest, seed, step).

A step is a row of columns, which is cut into slots and the slots into ranks. What stands in a
column never depends on either cut, so a resize moves no data state:

    step           -> phase                  by the steps at which phases begin
    (step, column) -> place in the epoch     in sequence
                   -> (source, draw)         by the weights, among the draws that are still unread,
                                             and by lanes if the source is in blocks
                   -> (pass, place in it)    draw divided by the source's records
                   -> record id              by the source's shuffle for that pass

Each phase begins an epoch. With one source and one phase, a pass is an epoch. Changing any output
needs a new `ORDER_VERSION`, and a job keeps the version that it began with.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from itertools import accumulate
from typing import Protocol

import numpy as np

from samestep.core.errors import UsageError
from samestep.core.order.dealt_phase import DealtPhase
from samestep.core.order.phase import MAX_PLACES, Phase
from samestep.core.order.shuffle import Blocks, BlockShuffle, FullShuffle, Ids, derive_key
from samestep.core.order.steps import (
    BatchRun,
    GlobalBatch,
    batches_within,
    cut_holding,
    normalise,
    normalise_slots,
    slots_at,
    whole_number,
)
from samestep.core.order.unread import Unread
from samestep.core.reduce.tree import cut

ORDER_VERSION = 2
"""Version 1 differs only where data in blocks is mixed, or is read in a later phase. It chose the
lane before the source, which skewed a step's shares and let passes overlap."""
DRIFT = 6
"""Dealt lanes move by a few columns from step to step, so a rank also meets its neighbours'."""
Lineage = tuple[int, int]
"""The first source that had some records, and which of a phase's copies of them is meant."""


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

    @property
    def lineages(self) -> Mapping[int, Mapping[int, Lineage]]:
        """In the same way, whose passes each source goes on with."""


class Order:
    """The record ids of every step. It needs no cluster and reads no file."""

    def __init__(
        self,
        manifest: Corpus,
        *,
        seed: int,
        global_batch: GlobalBatch,
        slots: GlobalBatch | None = None,
        version: int = ORDER_VERSION,
    ) -> None:
        if not hasattr(manifest, "sources"):
            raise UsageError(f"Order needs a Manifest, not {manifest!r}; use Manifest.load(path)")
        self.version = whole_number("version", version, 1)
        if self.version > ORDER_VERSION:
            raise UsageError(f"the order has versions 1 to {ORDER_VERSION}, not {version}")
        self.seed = whole_number("seed", seed)
        self.batches = normalise(global_batch)
        self.slots = normalise_slots(slots)
        sources = manifest.sources
        self._sizes = [sum(source.counts) for source in sources]
        if not self._sizes or not all(self._sizes):
            raise UsageError("the manifest has no records, so there is nothing to train on")
        *self._first_ids, self.records = accumulate(self._sizes, initial=0)
        self._lanes = [source.blocks.lanes if source.blocks else 0 for source in sources]
        self.lanes = max(self._lanes)
        self._shuffles = [self._shuffle(number, source) for number, source in enumerate(sources)]
        self._lineages = [
            lineages if self.version > 1 else {source: (source, 1) for source in lineages}
            for lineages in manifest.lineages.values()
        ]
        self._first_steps = list(manifest.weights)
        self._stops = [*self._first_steps[1:], math.inf]
        self._first_epochs, self._phases = self._plan(manifest.weights)

    def ids(self, step: int, rank: int, world_size: int) -> Ids:
        """The ids that `rank` reads at `step`: those of its slots, one after another."""
        rank, world_size = _index("rank", rank, "world_size", world_size)
        slots = slots_at(self.slots, whole_number("step", step, 0)) or world_size
        ids: Ids = self.ahead(step, 1, cut(slots, world_size, rank), slots)[0]
        return ids

    def slot_ids(self, step: int, slot: int, slots: int) -> Ids:
        slot, slots = _index("slot", slot, "slots", slots)
        ids: Ids = self.ahead(step, 1, range(slot, slot + 1), slots)[0]
        return ids

    def ahead(self, step: int, steps: int, held: range, slots: int) -> Ids:
        """The ids of the slots `held`, one row a step, for up to `steps` steps from `step`.

        The rows end early where the size of a step changes, or the epoch or the phase ends.
        """
        phase, run = self._run_from(step)
        run = run._replace(steps=min(whole_number("steps", steps, 0), run.steps))
        slots = whole_number("slots", slots, 1)
        start, stop = (cut(run.size, slots, slot).start for slot in (held.start, held.stop))
        ids = np.empty(run.steps * (stop - start), np.int64)
        if start < stop:
            for source, indices, draws in self._phases[phase].draws(run, np.arange(start, stop)):
                passes, inside = np.divmod(draws, self._sizes[source])
                records = self._shuffles[self._lineages[phase][source][0]].record_at(inside, passes)
                ids[indices] = self._first_ids[source] + records
        return ids.reshape(run.steps, stop - start)

    def size(self, step: int) -> int:
        """How many records `step` holds, over all ranks."""
        return self._run_from(step)[1].size

    def lanes_read(self, step: int, columns: int) -> int:
        """About the most lanes of a source that so many neighbouring columns keep reading from."""
        phase, run = self._run_from(step)
        share = columns * self.lanes // run.size
        if isinstance(self._phases[phase], DealtPhase):
            return min(2 * columns, share) + DRIFT
        return min(columns, share + 2)

    def epoch(self, step: int) -> int:
        phase, run = self._run_from(step)
        return self._first_epochs[phase] + run.epoch

    def epoch_records(self, epoch: int) -> int:
        """How many records the epoch holds, unless the next phase cuts it short."""
        return self._phases[self._phase_of(whole_number("epoch", epoch, 0))].records

    def steps_in(self, epochs: int) -> int:
        """How many steps the first `epochs` epochs have together."""
        phase = self._phase_of(epochs := whole_number("epochs", epochs, 0))
        own_steps = self._phases[phase].steps.first_of(epochs - self._first_epochs[phase])
        return self._first_steps[phase] + own_steps

    def occurrences(
        self, record_id: int, epoch: int, slots_at: Callable[[int], int]
    ) -> list[tuple[int, int]]:
        """Every (step, slot) of `epoch` that holds the record, given each step's slot count.

        There is exactly one, except in a mixture or with phases, where there may be none or
        several.
        """
        record_id, _ = _index("record id", record_id, "the number of records", self.records)
        at = self._phase_of(epoch := whole_number("epoch", epoch, 0))
        phase, epoch = self._phases[at], epoch - self._first_epochs[at]
        source = bisect_right(self._first_ids, record_id) - 1
        if source not in phase.sources:
            return []
        span, size = phase.span(source, epoch), self._sizes[source]
        passes = np.arange(span.start // size, -(-span.stop // size))
        record = np.full(len(passes), record_id - self._first_ids[source])
        draws = passes * size + self._shuffles[self._lineages[at][source][0]].place_of(
            record, passes
        )
        found = []
        for own_step, column in phase.find(source, draws, epoch):
            if (step := self._first_steps[at] + own_step) < self._stops[at]:
                slot = cut_holding(self.size(step), int(slots_at(step)), np.array([column]))
                found.append((step, int(slot[0])))
        return sorted(found)

    def _plan(self, phases: Mapping[int, Mapping[int, float]]) -> tuple[list[int], list[Phase]]:
        """Each phase's first epoch, and the phases."""
        unread = defaultdict[Lineage, Unread](Unread)
        first_epochs, planned = [0], list[Phase]()
        for (first, weights), stop in zip(phases.items(), self._stops, strict=True):
            lineages = self._lineages[len(planned)]
            left = {source: unread[lineages[source]] for source in weights}
            batches = batches_within(self.batches, first, stop)
            lanes = {n: self._lanes[n] or self._lanes[lineages[n][0]] for n in weights}
            if any(lanes.values()) and not lanes_span_epochs(self.version, first, len(weights)):
                phase: Phase = DealtPhase(weights, left, batches, sizes=self._sizes, lanes=lanes)
            else:
                records = sum(self._sizes[source] for source in weights)
                phase = Phase(weights, left, batches, records=records, lanes=max(lanes.values()))
            planned.append(phase)
            if stop < math.inf:
                last = _checked(phase, int(stop) - first - 1, len(phases))
                first_epochs.append(first_epochs[-1] + last.epoch + 1)
                for source, rest in phase.left_after(int(stop) - first).items():
                    unread[lineages[source]] = rest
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
        at = bisect_right(self._first_steps, step := whole_number("step", step, 0)) - 1
        run = _checked(self._phases[at], step - self._first_steps[at], len(self._phases))
        if run.steps > self._stops[at] - step:
            run = run._replace(steps=int(self._stops[at]) - step)
        return at, run


def lanes_span_epochs(version: int, first_step: int, sources: int) -> bool:
    """Whether a phase in blocks lays its lanes over whole epochs, and so over their batch sizes."""
    return version == 1 or (first_step, sources) == (0, 1)


def _checked(phase: Phase, step: int, phases: int) -> BatchRun:
    """The run from this step of the phase, provided that every draw fits in 64 bits."""
    run = phase.steps.run_from(step)
    if (run.epoch + 1) * phase.records > MAX_PLACES // phases:
        raise UsageError(f"step {step} is past the limit of 2**62 records in a run")
    return run


def _index(name: str, index: int, count_name: str, count: int) -> tuple[int, int]:
    """Both as Python's integers, since NumPy's would overflow."""
    index, count = whole_number(name, index, 0), whole_number(count_name, count, 1)
    if index >= count:
        raise UsageError(f"{name} must be less than {count_name} ({count}), not {index}")
    return index, count
