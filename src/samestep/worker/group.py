"""A named subset of a step's slots."""

import operator
from bisect import bisect_left
from collections.abc import Iterable

from samestep.core.errors import UsageError
from samestep.core.reduce.spec import runs
from samestep.worker.body.run import MAX_KEY_LENGTH
from samestep.worker.metrics import as_text


class Group:
    """Every slot in it contributes to each of its keys, and the ranks that hold one get the result.

    Groups may overlap. Making one needs no communication, but all ranks must mean the same slots
    by the same name.
    """

    def __init__(self, name: str, slots: Iterable[int]) -> None:
        if not isinstance(name, str) or not name:
            raise UsageError(f"a group's name must be a string that is not empty, not {name!r}")
        if len(name) > MAX_KEY_LENGTH:
            raise UsageError(f"a group's name has over {MAX_KEY_LENGTH} characters: {name!r:.80}")
        try:
            self.slots = tuple(sorted({operator.index(slot) for slot in slots}))
        except TypeError:
            raise UsageError(
                f"group {name!r} needs whole numbers as slots, not {slots!r}"
            ) from None
        if not self.slots or self.slots[0] < 0:
            raise UsageError(f"group {name!r} needs at least one slot, and none below 0")
        self.name = as_text(name, "a group's name")
        self.runs = runs(self.slots)

    def __contains__(self, slot: int) -> bool:
        place = bisect_left(self.slots, slot)
        return place < len(self.slots) and self.slots[place] == slot

    def __repr__(self) -> str:
        return f"Group({self.name!r}, {list(self.slots)})"
