"""Digests of the state by readable name. One name with two values, on two ranks, is drift.

The ledger stores a digest of these, and a replay compares it. So a release that changes how an
existing state is digested must also stop comparing the digests that older releases stored.
"""

import json
import re
from collections.abc import Iterator
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest as _digest

from samestep.worker.state_tree import Flattener, child_name, is_stateful, raw_bytes

LONGEST_PERIOD = 64
"""The most steps from one check of the state to the next."""

_KEYS = "(the set of keys)"
_BYTES_A_STEP = 1 << 20  # A state that costs more to digest than this is checked less often.
_BYTES_A_CHARACTER = 256  # What a character of the state's outline costs, in bytes of an array.
_MAX_NAMES_PER_KEY = 2048  # Further arrays share their key's digest, so that votes stay small.
_MAX_NANS_PER_KEY = 8
_MAX_PLAIN_VALUES = 100
_LONGEST_PLAIN = 80  # In characters, or items of a list.
_INFINITY_BITS = {"float16": 0x7C00, "bfloat16": 0x7F80}
_SPELLED_FLOAT = re.compile(r'\["(?:float|scalar", "(b?float\d+))", "(\w+)"\]')


class Survey(NamedTuple):
    digests: dict[str, int]  # One for each array, and one for the rest of each key.
    arrays: set[str]  # The names of the arrays that hold more than one number.
    nans: tuple[str, ...]
    period: int  # The state is due for a check at each multiple of this step.


def survey(values: dict[Any, Any]) -> Survey:
    found = {_KEYS: _digest(ascii(sorted(map(str, values))).encode())}
    arrays: set[str] = set()
    nans: list[str] = []
    cost = 0
    for key, value in values.items():
        name, flattener = str(key), Flattener()
        outline = json.dumps(flattener.flatten(value, name))
        own = [(label, array_digest(array)) for label, array in flattener.arrays.items()]
        named = dict(own[:_MAX_NAMES_PER_KEY])
        rest = f"{outline}{named.get(name)}{own[_MAX_NAMES_PER_KEY:]}"
        found |= named | {name: _digest(rest.encode())}
        arrays.update(label for label, array in flattener.arrays.items() if array.size > 1)
        nans += islice(_nans(name, outline, flattener.arrays), _MAX_NANS_PER_KEY)
        cost += len(outline) * _BYTES_A_CHARACTER
        cost += sum(array.nbytes for array in flattener.arrays.values())
    period = min(1 << (cost // _BYTES_A_STEP).bit_length(), LONGEST_PERIOD)
    return Survey(found, arrays, tuple(nans), period)


def digests(values: dict[Any, Any]) -> dict[str, int]:
    return survey(values).digests


def array_digest(array: NDArray[Any]) -> int:
    return _digest(raw_bytes(array).data)


def plain_values(values: dict[Any, Any]) -> dict[str, str]:
    """The first few numbers and words in the state, such as learning rates, by name."""
    return dict(islice(_plain(values, ""), _MAX_PLAIN_VALUES))


def _plain(value: Any, name: str) -> Iterator[tuple[str, str]]:
    value = value.state_dict() if is_stateful(value) else value
    if isinstance(value, dict):
        for key, item in value.items():
            yield from _plain(item, child_name(name, key))
    elif isinstance(value, list | tuple) and any(isinstance(item, dict) for item in value[:1]):
        for index, item in enumerate(value[:_LONGEST_PLAIN]):
            yield from _plain(item, child_name(name, index))
    elif isinstance(value, float | str | np.number) or (type(value) is int and abs(value) < 2**64):
        yield name.encode(errors="replace").decode(), ascii(str(value))[1:-1][:_LONGEST_PLAIN]


def _nans(name: str, outline: str, arrays: dict[str, NDArray[Any]]) -> Iterator[str]:
    for dtype, bits in _SPELLED_FLOAT.findall(outline):
        if _has_nan(np.frombuffer(bytes.fromhex(bits), dtype or "float64")):
            yield name
            break
    yield from (label for label, array in arrays.items() if _has_nan(array))


def _has_nan(array: NDArray[Any]) -> bool:
    """Maxima are quick and need no memory. For 16-bit floats, only those of their bits are."""
    if not array.size:
        return False
    if array.itemsize == 2 and (infinity := _INFINITY_BITS.get(array.dtype.name)):
        positive, negative = array.view(np.int16).max(), array.view(np.uint16).max()
        return bool(positive > infinity or negative > 0x8000 + infinity)
    return array.dtype.kind in "fc" and bool((largest := array.max()) != largest)
