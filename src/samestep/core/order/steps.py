"""Which places of which epoch each step covers, for a batch that may change with the step.

A step never crosses the end of an epoch, so an epoch's last step may be short. All answers are
closed forms over the batch's stages: none walks through steps or epochs.
"""

from bisect import bisect_right
from collections.abc import Sequence
from numbers import Integral
from typing import NamedTuple

import numpy as np

from samestep.core.errors import UsageError
from samestep.core.order.shuffle import Ids

GlobalBatch = int | Sequence[Sequence[int]]
"""Records in a step, or `[(first_step, size), ...]` for a batch that changes."""
Stages = tuple[tuple[int, int], ...]
Slots = int | Stages | None
"""A job's `slots`, as the ledger has them. They are stages only if they change."""


def whole_number(name: str, value: object, least: int | None = None) -> int:
    if isinstance(value, bool) or not isinstance(value, Integral):
        raise UsageError(f"{name} must be a whole number, not {value!r}")
    if least is not None and int(value) < least:
        raise UsageError(f"{name} must be at least {least}, not {value}")
    return int(value)


def normalise(given: GlobalBatch, name: str = "global_batch") -> Stages:
    """The one spelling of a size that may change, so that equal ones compare equal on a resume."""
    if not isinstance(given, list | tuple):
        return ((0, whole_number(name, given, 1)),)
    stages: list[tuple[int, int]] = []
    previous = -1
    for pair in given:
        if not isinstance(pair, list | tuple) or len(pair) != 2:
            raise UsageError(f"{name} must list (first_step, size) pairs, not {pair!r}")
        first = whole_number(f"a first step in {name}", pair[0], 0)
        size = whole_number(f"a size in {name}", pair[1], 1)
        if first <= previous:
            raise UsageError(f"{name}'s first steps must rise: {first} follows {previous}")
        previous = first
        if not stages or stages[-1][1] != size:
            stages.append((first, size))
    if not stages or stages[0][0] != 0:
        raise UsageError(f"{name} must begin at step 0, as in [(0, 256), (1000, 512)]")
    return tuple(stages)


def normalise_slots(slots: GlobalBatch | None) -> Slots:
    if slots is None:
        return None
    stages = normalise(slots, "slots")
    return stages if len(stages) > 1 else stages[0][1]


def stages_of(slots: Slots) -> Stages:
    return ((0, slots),) if isinstance(slots, int) else slots or ()


def slots_at(slots: Slots, step: int) -> int:
    """How many slots a job has fixed for this step. Zero if it has one for each worker."""
    return next((count for first, count in reversed(stages_of(slots)) if first <= step), 0)


def batches_within(
    batches: Sequence[tuple[int, int]], first: int, stop: float
) -> tuple[tuple[int, int], ...]:
    """The batch of the steps from `first` up to `stop`, with those steps counted from 0."""
    size = [size for step, size in batches if step <= first][-1]
    return (0, size), *((step - first, size) for step, size in batches if first < step < stop)


class BatchRun(NamedTuple):
    """Consecutive steps of one epoch that all have the same size."""

    step: int
    steps: int
    size: int
    epoch: int
    place: int
    """Where in the epoch the first of them starts."""


class BatchSchedule:
    def __init__(self, records: int, batches: Sequence[tuple[int, int]]) -> None:
        self._records = records
        self._firsts = [first for first, _ in batches]
        self._sizes = [size for _, size in batches]
        self._cursors = [(0, 0)]  # (epoch, place) at each stage's first step
        for stage, first in enumerate(self._firsts[1:]):
            self._cursors.append(self._cursor(stage, first))

    def run_from(self, step: int) -> BatchRun:
        """The longest run that starts at `step`."""
        stage = bisect_right(self._firsts, step) - 1
        epoch, place = self._cursor(stage, step)
        size = min(self._sizes[stage], self._records - place)
        steps = (self._records - place) // size
        if stage + 1 < len(self._firsts):
            steps = min(steps, self._firsts[stage + 1] - step)
        return BatchRun(step, steps, size, epoch, place)

    def first_of(self, epoch: int) -> int:
        stage = bisect_right(self._cursors, (epoch, 0)) - 1
        (start, place), size = self._cursors[stage], self._sizes[stage]
        left, each = -((place - self._records) // size), -(-self._records // size)
        return self._firsts[stage] + left + (epoch - start - 1) * each

    def runs_of(self, epoch: int) -> list[BatchRun]:
        runs, step = [], self.first_of(epoch)
        while (run := self.run_from(step)).epoch == epoch:
            runs.append(run)
            step += run.steps
        return runs

    def _cursor(self, stage: int, step: int) -> tuple[int, int]:
        (epoch, place), size = self._cursors[stage], self._sizes[stage]
        step -= self._firsts[stage]
        left = -((place - self._records) // size)
        if step < left:
            return epoch, place + step * size
        epochs, step = divmod(step - left, -(-self._records // size))
        return epoch + 1 + epochs, step * size


def cut_starts(total: int | Ids, parts: int, indices: Ids) -> Ids:
    """`cut(total, parts, index).start`, for arrays."""
    starts: Ids = indices * (total // parts) + np.minimum(indices, total % parts)
    return starts


def cut_holding(total: int, parts: int, items: Ids) -> Ids:
    """The index of the run of `cut(total, parts, ...)` that holds each item."""
    size, larger = divmod(total, parts)
    return np.maximum(items // (size + 1), (items - larger) // size if size else 0)
