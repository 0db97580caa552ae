"""The parts of those objects of libraries whose place can be seen."""

import gc
from typing import Any

import numpy as np

from samestep.state.outside.parts import iterators
from samestep.state.outside.parts.base import FIXED, Kind, Parts
from samestep.state.outside.saved import Saved


class Rows(Kind):
    """A reader of `csv`. It takes whole lines, so its place is that of its file."""

    def read(self, value: Any, saved: Saved) -> Parts:
        lines = tuple(filter(iterators.is_iterator, gc.get_referents(value)))
        return Parts(passages={"(lines)": lines})


class Seeds(Kind):
    def read(self, value: np.random.SeedSequence, saved: Saved) -> Parts:
        return Parts({FIXED: value.n_children_spawned})
