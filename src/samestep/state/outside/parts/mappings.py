"""The parts of an `mmap`."""

from typing import Any

import numpy as np

from samestep.state.outside.parts.base import CONTENT, PLACE, Elements, Parts
from samestep.state.outside.parts.native import Native
from samestep.state.outside.saved import Saved


class Mapping(Native):
    """`Sampler.readable` leaves out the content of one that lies in a file."""

    def read(self, value: Any, saved: Saved) -> Parts:
        if value.closed or not (content := np.frombuffer(value, np.uint8)).flags.writeable:
            return Parts()
        if saved.holds(content) and saved.holds(content[-1:]):
            return Parts()
        return Parts({CONTENT: Elements(content), PLACE: value.tell()}, quiet=[PLACE])

    def put(self, value: Any, key: str, item: Any) -> None:
        if key == PLACE:
            value.seek(item)
        else:
            value[:] = item
