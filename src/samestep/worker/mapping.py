"""The body behind `map_reduce`. It knows a slot's keys all at once, so it packs the small ones."""

import json
from collections.abc import Callable, Iterator, Mapping
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core import packing
from samestep.core.entries import digest_of, encode
from samestep.core.errors import UsageError
from samestep.core.order import Order
from samestep.core.spec import KEY_LIST
from samestep.core.tree import cut
from samestep.worker.run import Run, dtype_name
from samestep.worker.step import Part, Step, name_of
from samestep.worker.tensors import as_array, is_tensor

_SMALL_BYTES = 2 << 20
_PACK_BYTES = 8 << 20  # Then a pack is being summed while the next is filled.

_Item = tuple[packing.Field, NDArray[Any]]


def map_slots(
    function: Callable[[Part], Mapping[str, Any]], order: Order, step: Step, run: Run
) -> list[str]:
    """Contributes what `function` returns for each slot that has records, and lists the keys.

    Empty slots come last, so leaving them out of the tree is the same as adding nothing.
    """
    filled = range(min(step.slots, order.size(step.number)))
    all_ranks_work = cut(step.slots, step.world_size, step.world_size - 1).start in filled
    keys: list[str] | None = None
    for index, slot in enumerate(range(run.held.start, min(run.held.stop, filled.stop))):
        keys = _contribute(run, slot, function(step.parts[index]), filled, pack=all_ranks_work)
        if slot == 0 and not all_ranks_work:
            listing = np.frombuffer(json.dumps(keys).encode(), np.uint8)
            run.contribute(0, KEY_LIST, listing, "broadcast", (), range(1))
    if keys is None:
        run.wait_for(KEY_LIST)
        keys = list(json.loads(run.result(KEY_LIST).tobytes()))
        for key in keys:
            run.wait_for(("", key))
    return keys


def _contribute(run: Run, slot: int, values: object, leaves: range, *, pack: bool) -> list[str]:
    if not isinstance(values, Mapping):
        raise UsageError(
            "the function given to map_reduce must return a dict of arrays, "
            f"not a {type(values).__name__}"
        )
    names = sorted([name_of(key, None) for key in values])
    small: dict[str, list[_Item]] = {}
    for name in names:
        value = values[name[1]]
        array = as_array(value)
        if pack and len(names) > 1 and array.nbytes < _SMALL_BYTES:
            field = name[1], array.shape, is_tensor(value)
            small.setdefault(dtype_name(name, array), []).append((field, array))
        else:
            run.contribute(slot, name, value, "sum", (), leaves)
    for items in small.values():
        for fields, arrays in _packs(items):
            if len(fields) == 1:
                key = fields[0][0]
                run.contribute(slot, ("", key), values[key], "sum", (), leaves)
                continue
            key, listing, offsets = _describe(fields)
            vector = run.buffer((offsets[-1],), arrays[0].dtype)
            for array, offset in zip(arrays, offsets, strict=False):
                vector[offset : offset + array.size] = array.ravel()
            run.contribute(slot, ("", key), vector, "sum", (), leaves, listing)
    return [key for _, key in names]


def _packs(items: list[_Item]) -> Iterator[tuple[tuple[packing.Field, ...], list[NDArray[Any]]]]:
    first = size = 0
    for last, (_, array) in enumerate(items, 1):
        size += array.nbytes
        if size >= _PACK_BYTES or last == len(items):
            fields, arrays = zip(*items[first:last], strict=True)
            yield fields, list(arrays)
            first, size = last, 0


@lru_cache(maxsize=256)
def _describe(fields: tuple[packing.Field, ...]) -> tuple[str, bytes, list[int]]:
    """Ranks' packs meet only if they hold the same keys, since the key includes their digest."""
    key = f"(packed with {fields[0][0]!r}: {digest_of(fields):016x})"
    return key, encode(fields), packing.offsets(fields)
