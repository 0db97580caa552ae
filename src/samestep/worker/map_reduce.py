"""The body behind `map_reduce`. It contributes keys in sorted order, so all ranks pack alike."""

import json
from collections.abc import Callable, Mapping
from itertools import count, takewhile
from typing import Any

import numpy as np

from samestep.core.errors import UsageError
from samestep.core.order.order import Order
from samestep.core.reduce.spec import KEY_LIST, Name
from samestep.worker.body.run import BodyRun
from samestep.worker.step import Part, Step, name_of


def map_slots(
    function: Callable[[Part], Mapping[str, Any]], order: Order, step: Step, run: BodyRun
) -> list[str]:
    """Contributes what `function` returns for each slot that has records, and lists the keys.

    Empty slots come last, so leaving them out of the tree is the same as adding nothing.
    """
    filled = range(min(step.slots, order.size(step.number)))
    all_ranks_work = run.held.all_ranks_in(filled)
    keys: list[str] | None = None
    for index in takewhile(run.has_slot, count()):
        if (slot := run.held.slots[index]) not in filled:
            continue
        keys = _contribute(run, slot, function(step.parts[index]), filled)
        if slot == 0 and not all_ranks_work:
            listing = np.frombuffer(json.dumps(keys).encode(), np.uint8)
            run.contribute(0, KEY_LIST, listing, "broadcast", (), range(1))
    if keys is None:
        run.wait_for(KEY_LIST)
        keys = list(json.loads(run.result(KEY_LIST).tobytes()))
        for key in keys:
            run.wait_for(("", key))
    return keys


def names_in(values: object, caller: str) -> list[Name]:
    """The sorted keys of what a function returned to `caller`, which is the job's method."""
    if not isinstance(values, Mapping):
        raise UsageError(
            f"the function given to {caller} must return a dict of arrays, "
            f"not a {type(values).__name__}"
        )
    return sorted([name_of(key, None) for key in values])


def _contribute(run: BodyRun, slot: int, values: Mapping[str, Any], leaves: range) -> list[str]:
    names = names_in(values, "map_reduce")
    for name in names:
        run.contribute(slot, name, values[name[1]], "sum", (), leaves)
    return [key for _, key in names]
