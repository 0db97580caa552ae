"""Lanes keep a rank reading the same few blocks from step to step, at any world size.

Each step is cut into a fixed number of lanes, by the same rule that cuts it into slots. The
epoch's places are cut into one stretch per lane, exactly as long as all that the lane will take,
and a lane works through its stretch from left to right. A rank holds neighbouring columns of
every step, so it holds neighbouring lanes, and shares at most its two outer ones.
"""

from bisect import bisect_right
from collections.abc import Sequence

import numpy as np

from samestep.core.order.shuffle import Ids
from samestep.core.order.steps import BatchRun, cut_holding, cut_starts
from samestep.core.reduce.tree import cut


class Lanes:
    """The lanes of one epoch, whose steps are `runs`."""

    def __init__(self, runs: Sequence[BatchRun], lanes: int) -> None:
        self._runs, self._lanes = runs, lanes
        self._firsts = np.array([[run.step] for run in runs])
        self._steps = np.array([[run.steps] for run in runs])
        self._sizes = np.array([[run.size] for run in runs])

    def places(self, run: BatchRun, columns: Ids) -> Ids:
        """The places at these rising columns of each step of `run`, one row a step."""
        lane = cut_holding(run.size, self._lanes, columns)
        edges = np.arange(lane[0], lane[-1] + 2)
        _, cursors = self._progress(run.step, edges)
        now = cut_starts(run.size, self._lanes, edges)
        lane -= lane[0]
        first = cursors[lane] + columns - now[lane]
        places: Ids = first + np.arange(run.steps)[:, None] * np.diff(now)[lane]
        return places

    def taken_before(self, step: int) -> tuple[Ids, Ids]:
        """For each lane, where its stretch starts, and how far the steps before `step` have got."""
        return self._progress(step, np.arange(self._lanes + 1))

    def find(self, place: int) -> tuple[int, int]:
        """The step and column that take this place."""
        lane = bisect_right(range(self._lanes), place, key=self._start) - 1
        place -= self._start(lane)
        for run in self._runs:
            columns = cut(run.size, self._lanes, lane)
            if place < run.steps * len(columns):
                return run.step + place // len(columns), columns[place % len(columns)]
            place -= run.steps * len(columns)
        raise ValueError("the place is past the end of the epoch")

    def _progress(self, step: int, edges: Ids) -> tuple[Ids, Ids]:
        columns = cut_starts(self._sizes, self._lanes, edges)
        done = np.clip(step - self._firsts, 0, self._steps)
        starts = (self._steps * columns[:, :-1]).sum(axis=0)
        return starts, starts + (done * np.diff(columns)).sum(axis=0)

    def _start(self, lane: int) -> int:
        return sum(run.steps * cut(run.size, self._lanes, lane).start for run in self._runs)
