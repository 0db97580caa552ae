"""A library's iterators and seeds. Their place cannot be set, but it can be seen to have moved."""

import gc
import io
from itertools import islice
from operator import length_hint
from types import GeneratorType, MethodWrapperType
from typing import Any

import numpy as np

from samestep.state.outside.kinds import attributes_of, is_a
from samestep.state.outside.parts import iterators
from samestep.state.outside.parts.base import FIXED, Kind, Parts
from samestep.state.outside.saved import Saved

_MOST_HELD = 200
_SIZED = {iterators.RANGE, *iterators.INDEXED, *iterators.SHRINKING}


class Iterator(Kind):
    """Such as a `DataLoader`'s. Its place is the whole numbers in it and in its own iterators."""

    def read(self, value: Any, saved: Saved) -> Parts:
        if iterators.wraps_the_loop(value):
            return Parts()
        held, numbers = [value], []
        for each in islice(held, _MOST_HELD):
            if type(each) is int or type(each) in _SIZED:
                numbers.append(each if type(each) is int else length_hint(each))
            elif type(each) in (GeneratorType, MethodWrapperType, *iterators.LAYOUTS):
                held += gc.get_referents(each)
            elif iterators.is_iterator(each) and not is_a(each, io.IOBase):
                held += attributes_of(each).values()
        return Parts({FIXED: tuple(numbers)})


class Rows(Kind):
    """A reader of `csv`. It takes whole lines, so its place is that of its file."""

    def read(self, value: Any, saved: Saved) -> Parts:
        lines = tuple(filter(iterators.is_iterator, gc.get_referents(value)))
        return Parts(passages={"(lines)": lines})


class Seeds(Kind):
    def read(self, value: np.random.SeedSequence, saved: Saved) -> Parts:
        return Parts({FIXED: value.n_children_spawned})
