"""Digests of the state by readable name. One name with two values, on two ranks, is drift."""

import json
from itertools import islice
from typing import Any

from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest as _digest

from samestep.worker.state_tree import (
    MAPPINGS,
    SEQUENCES,
    Flattener,
    array_of,
    child_name,
    is_array,
    is_stateful,
    raw_bytes,
)

KEYS = "(the set of keys)"
_SLICE_BYTES = 128 * 1024
_SMALL_STATE_NODES = 32
_MAX_NAMES_PER_KEY = 2048  # Further arrays share their key's digest, so that votes stay small.
_CONTAINERS = frozenset([*MAPPINGS.values(), *SEQUENCES.values()])


def array_digest(array: NDArray[Any]) -> int:
    return _digest(raw_bytes(array).data)


def keys_digest(values: dict[Any, Any]) -> int:
    return _digest(ascii(sorted(map(str, values))).encode())


def digests(values: dict[Any, Any]) -> dict[str, int]:
    """Of the whole state, by readable name."""
    found = {KEYS: keys_digest(values)}
    for key, value in values.items():
        found |= whole_digests(value, str(key))
    return found


def whole_digests(value: Any, name: str) -> dict[str, int]:
    """One digest for each array in `value`, and one under `name` for all the rest."""
    flattener = Flattener()
    node = flattener.flatten(value, name)
    found = [(label, array_digest(array)) for label, array in flattener.arrays.items()]
    digests = dict(found[:_MAX_NAMES_PER_KEY])
    rest = [node, digests.get(name), found[_MAX_NAMES_PER_KEY:]]
    digests[name] = _digest(json.dumps(rest).encode())
    return digests


def _all_if_small(values: dict[Any, Any]) -> dict[str, int] | None:
    todo: list[tuple[str, Any]] = [("", values)]
    leaves, size = [], 0
    for name, value in todo:
        value = value.state_dict() if is_stateful(value) else value
        if type(value) in _CONTAINERS and value:
            if len(todo) + len(value) > _SMALL_STATE_NODES:
                return None
            items = value.items() if isinstance(value, dict) else enumerate(value)
            todo += [(child_name(name, key), item) for key, item in items]
        else:
            size += value.nbytes if is_array(value) else 0
            leaves.append((name, value))
    if size > _SLICE_BYTES:
        return None
    digests = {f"{name}[0]": _leaf_digest(value, name) for name, value in leaves}
    return digests | {"(layout)": _digest(ascii(list(digests)).encode())}


def _leaf_digest(value: Any, name: str) -> int:
    if is_array(value):
        return array_digest(array_of(value, name))
    if type(value) in (int, float, bool):  # Counters are common, and worth a short cut.
        return _digest(b"%a" % (value if type(value) is float else hex(value)))
    return whole_digests(value, name)[name]


def slice_digests(values: dict[Any, Any], turn: int) -> dict[str, int]:
    """Digest one slice of one leaf, at a cost that follows the state's depth and not its size.

    A state that is no larger than a slice is digested whole.
    `turn` is read as a number in mixed radix, whose digits choose a child at each level.
    """
    if (everything := _all_if_small(values)) is not None:
        return everything
    value: Any = values
    path: list[str] = []
    sizes = []
    while True:
        if type(value) in _CONTAINERS and value:
            sizes.append(len(value))
            turn, index = divmod(turn, len(value))
            key = next(islice(value, index, None)) if isinstance(value, dict) else index
            path.append(str(key))
            value = value[key]
        elif is_stateful(value):
            value = value.state_dict()
        else:
            break
    name = ".".join(path)
    if is_array(value):
        array = array_of(value, name)
        length = max(1, _SLICE_BYTES // array.itemsize)
        index = turn % max(1, -(-array.size // length))
        flat = array.reshape(-1) if array.flags.c_contiguous else array.flat
        digest = array_digest(flat[index * length : (index + 1) * length])
        sizes.extend(array.shape)
    else:
        index, digest = 0, _leaf_digest(value, name)
    # Ranks whose containers differ pick different leaves, which only the route can reveal.
    route = _digest(ascii((path, sizes)).encode())
    return {f"{name}[{index}]": digest, child_name(path[0], "(layout)"): route}
