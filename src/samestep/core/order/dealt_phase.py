"""A phase in which each source has lanes of its own, for mixtures and later phases in blocks.

Each place has the source and the pass that it has under the full shuffle. Only the record is
chosen by lanes. So a step has the mixture's shares, and a pass ends before the next begins.

A source has no more lanes than it has draws in a step, so that a rank keeps few of its blocks. The
draws are dealt anew whenever the batch has doubled or halved. Nothing depends on a later step.
"""

from bisect import bisect_right
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from samestep.core.order.deal import Deal
from samestep.core.order.phase import MAX_PLACES, Phase
from samestep.core.order.shuffle import Ids
from samestep.core.order.steps import BatchRun
from samestep.core.order.unread import Unread


class _Leg(NamedTuple):
    """Steps that share one deal of each source. Each list has an item for each source."""

    step: int
    before: list[int]
    """How many draws the phase's earlier steps took."""
    deals: list[Deal]


class DealtPhase(Phase):
    def __init__(
        self,
        weights: Mapping[int, float],
        unread: Mapping[int, Unread],
        batches: Sequence[tuple[int, int]],
        *,
        sizes: Sequence[int],
        lanes: Mapping[int, int],
    ) -> None:
        """All go by the source's number. A source with no lanes is read in sequence."""
        super().__init__(weights, unread, batches, records=sum(sizes[s] for s in weights), lanes=0)
        self._legs: list[_Leg] = []
        dealt_for = 0
        for step, batch in batches:
            if self._place(step) > MAX_PLACES:
                break
            if not dealt_for / 2 < (batch := min(batch, self.records)) < dealt_for * 2:
                left = self.left_after(step) if self._legs else unread
                usual = self._counts(dealt_for := batch)
                deals = [
                    Deal(left[source], sizes[source], max(min(lanes[source], count), 1))
                    for source, count in zip(weights, usual, strict=True)
                ]
                self._legs.append(_Leg(step, self._counts(self._place(step)), deals))

    def draws(self, run: BatchRun, columns: Ids) -> Iterator[tuple[int, Ids, Ids]]:
        leg = self._leg_of(run.step)
        edges = self._place(run.step) + np.arange(run.steps + 1) * run.size
        for at, indices, counts in self._interleave.split((edges[:-1, None] + columns).ravel()):
            bounds = self._interleave.draws_before(at, edges) - leg.before[at]
            rows = indices // len(columns)
            draws = leg.deals[at].draws(counts - leg.before[at], bounds[rows], bounds[rows + 1])
            yield self.sources[at], indices, draws

    def left_after(self, steps: int) -> dict[int, Unread]:
        leg, counts = self._leg_of(steps), self._counts(self._place(steps))
        return {
            source: leg.deals[at].left_after(counts[at] - leg.before[at])
            for at, source in enumerate(self.sources)
        }

    def span(self, source: int, epoch: int) -> range:
        at = self.sources.index(source)
        return range(*(self._unread[at].taken + self._numbers_in(at, epoch)).tolist())

    def find(self, source: int, draws: Ids, epoch: int) -> Iterator[tuple[int, int]]:
        at = self.sources.index(source)
        first, stop = self._numbers_in(at, epoch).tolist()
        steps = set()
        for leg in self._legs:
            for count in leg.deals[at].counts(draws):
                if first <= (number := leg.before[at] + count) < stop:
                    steps.add(self._holder(at, number, epoch)[0])
        for step in steps:  # A leg's draw may be due after its end, so the step has the last word.
            run = self.steps.run_from(step)._replace(steps=1)
            for each, columns, found in self.draws(run, np.arange(run.size)):
                if each == source:
                    yield from (
                        (step, column) for column in columns[np.isin(found, draws)].tolist()
                    )

    def _leg_of(self, step: int) -> _Leg:
        return self._legs[bisect_right(self._legs, step, key=lambda leg: leg.step) - 1]

    def _place(self, step: int) -> int:
        """How many places the phase has before this step."""
        run = self.steps.run_from(step)
        return run.epoch * self.records + run.place

    def _counts(self, places: int) -> list[int]:
        """Each source's draws among the first `places` places."""
        sources = range(len(self.sources))
        return [int(self._interleave.draws_before(at, np.array(places))) for at in sources]
