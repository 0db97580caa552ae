"""One phase of the order: a mixture of sources, from one step until the next phase begins.

A phase counts its steps and epochs from 0. It depends on earlier phases only through what they
left unread, and on later ones not at all. So a job's future can change without moving its past.

Lanes are laid over a whole epoch here, which is right if the epoch is one pass of one source. Only
version 1 of the order uses them for anything else. See dealt_phase.py.
"""

from bisect import bisect_left
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from samestep.core.order.lanes import Lanes
from samestep.core.order.mixture import Interleave
from samestep.core.order.shuffle import Ids
from samestep.core.order.steps import BatchRun, BatchSchedule
from samestep.core.order.unread import Unread

MAX_PLACES = 2**62


class Phase:
    def __init__(
        self,
        weights: Mapping[int, float],
        unread: Mapping[int, Unread],
        batches: Sequence[tuple[int, int]],
        *,
        records: int,
        lanes: int,
    ) -> None:
        """`weights` and `unread` go by the source's number. An epoch has `records` places."""
        self.sources, self.records = list(weights), records
        self.steps = BatchSchedule(records, batches)
        self._interleave = Interleave(list(weights.values()))
        self._unread = [unread[source] for source in weights]
        self._lanes = lanes

    def draws(self, run: BatchRun, columns: Ids) -> Iterator[tuple[int, Ids, Ids]]:
        """For each source: its number, where it stands among the run's columns, and its draws."""
        if self._lanes:
            places = self._lanes_of(run.epoch).places(run, columns)
        else:
            places = (run.place + np.arange(run.steps) * run.size)[:, None] + columns
        places = places.ravel() + run.epoch * self.records
        for at, indices, numbers in self._interleave.split(places):
            yield self.sources[at], indices, self._unread[at].draws(numbers)

    def left_after(self, steps: int) -> dict[int, Unread]:
        """What is unread of each source once the phase has run this many steps."""
        run = self.steps.run_from(steps)
        if self._lanes:
            starts, stops = self._lanes_of(run.epoch).taken_before(steps)
        else:
            starts, stops = np.array([0]), np.array([run.place])
        edges = np.stack([starts, stops]) + run.epoch * self.records
        edges[0, 0] = 0  # The first run also covers the earlier epochs.
        return {
            source: self._unread[at].without(*self._interleave.draws_before(at, edges))
            for at, source in enumerate(self.sources)
        }

    def span(self, source: int, epoch: int) -> range:
        """A range of draws that meets every pass of the source from which the epoch takes any."""
        at = self.sources.index(source)
        return range(*self._unread[at].draws(self._numbers_in(at, epoch)).tolist())

    def find(self, source: int, draws: Ids, epoch: int) -> Iterator[tuple[int, int]]:
        """The step and column of each of these draws that the epoch takes."""
        at = self.sources.index(source)
        first, stop = self._numbers_in(at, epoch).tolist()
        for number in self._unread[at].numbers(draws).tolist():
            if first <= number < stop:
                yield self._holder(at, number, epoch)

    def _numbers_in(self, at: int, epoch: int) -> Ids:
        return self._interleave.draws_before(at, np.array([epoch, epoch + 1]) * self.records)

    def _holder(self, at: int, number: int, epoch: int) -> tuple[int, int]:
        """The step and column at which a source has had this number of draws in the phase."""

        def drawn(places: int) -> int:
            return int(self._interleave.draws_before(at, np.array(epoch * self.records + places)))

        place = bisect_left(range(self.records + 1), number + 1, key=drawn) - 1
        if self._lanes:
            return self._lanes_of(epoch).find(place)
        run = next(run for run in reversed(self.steps.runs_of(epoch)) if run.place <= place)
        steps, column = divmod(place - run.place, run.size)
        return run.step + steps, column

    def _lanes_of(self, epoch: int) -> Lanes:
        return Lanes(self.steps.runs_of(epoch), self._lanes)
