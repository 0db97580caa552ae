"""The body behind `map_reduce`. It contributes keys in sorted order, so all ranks pack alike."""

import json
from collections.abc import Callable, Mapping
from itertools import count, takewhile
from typing import Any

import numpy as np

from samestep.core.errors import UsageError
from samestep.core.order.order import Order
from samestep.core.reduce.spec import KEY_LIST, Name
from samestep.state.jax import outlines
from samestep.state.jax.forms import Forms
from samestep.worker.body.run import BodyRun
from samestep.worker.step import Part, Step, name_of

Listing = list[str | list[Any]]
"""The keys that the function returned. One that holds a JAX tree comes with its outline."""


def map_slots(
    function: Callable[[Part], Mapping[str, Any]],
    order: Order,
    forms: Forms,
    step: Step,
    run: BodyRun,
) -> Listing:
    """Contributes what `function` returns for each slot that has records, and lists the keys.

    Empty slots come last, so leaving them out of the tree is the same as adding nothing.
    """
    filled = range(min(step.slots, order.size(step.number)))
    all_ranks_work = run.held.all_ranks_in(filled)
    listing: Listing | None = None
    for index in takewhile(run.has_slot, count()):
        if (slot := run.held.slots[index]) not in filled:
            continue
        listing = _contribute(run, slot, function(step.parts[index]), forms, filled)
        if slot == 0 and not all_ranks_work:
            text = np.frombuffer(json.dumps(listing).encode(), np.uint8)
            run.contribute(0, KEY_LIST, text, "broadcast", (), range(1))
    if listing is None:
        run.wait_for(KEY_LIST)
        listing = list(json.loads(run.result(KEY_LIST).tobytes()))
        for each in listing:
            for key in [each] if isinstance(each, str) else outlines.keys_in(each[1]):
                run.wait_for(("", key))
    return listing


def sums_of(forms: Forms, listing: Listing, run: BodyRun) -> dict[str, Any]:
    def result(key: str) -> Any:
        return run.result(("", key))

    sums = {}
    for each in listing:
        if isinstance(each, str):
            sums[each] = result(each)
        else:
            sums[each[0]] = outlines.put_together(each[1], forms, result)
    return sums


def names_in(values: object, caller: str) -> list[Name]:
    """The sorted keys of what a function returned to `caller`, which is the job's method."""
    if not isinstance(values, Mapping):
        raise UsageError(
            f"the function given to {caller} must return a dict of arrays, "
            f"not a {type(values).__name__}"
        )
    return sorted([name_of(key, None) for key in values])


def _contribute(
    run: BodyRun, slot: int, values: Mapping[str, Any], forms: Forms, filled: range
) -> Listing:
    listing: Listing = []
    for name in names_in(values, "map_reduce"):
        if outlines.is_tree(value := values[key := name[1]]):
            leaves: dict[str, Any] = {}
            listing.append([key, outlines.taken_apart(value, key, forms, leaves)])
            for path, leaf in leaves.items():
                run.contribute(slot, name_of(path, None), leaf, "sum", (), filled)
        else:
            listing.append(key)
            run.contribute(slot, name, value, "sum", (), filled)
    return listing
