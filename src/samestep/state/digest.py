"""Digests of the state, each under a readable name.

If two ranks have different digests under one name, their states have drifted apart.

The ledger stores a digest of these, and a replay compares it. So a release that changes how an
existing state is digested must also stop comparing the digests that older releases stored.
"""

import json
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest as _digest

from samestep.state.bulk import scan_all
from samestep.state.tensors import as_array
from samestep.state.tree import Flattener, child_name
from samestep.system.collector import paused

LONGEST_PERIOD = 64
"""The most steps from one check of the state to the next."""

_KEYS, _ORDER = "(the set of keys)", "(the order of the keys)"
_NESTED = "objects", "layout", "memory"  # These parts of a record have parts of their own.
_BYTES_A_STEP = 1 << 20  # A state that costs more to digest than this is checked less often.
_LONG_STEP_S = 0.25  # From here on, a step pays for so many bytes for each of its seconds:
_BYTES_A_SECOND = 64 << 20  # about 1% of what a core can digest. See journal/faulty-hardware.md.
_BYTES_A_CHARACTER = 256  # What a character of the state's outline costs, in bytes of an array.
_HEADER_BYTES_A_CHARACTER = 8  # A generous bound for a snapshot's header, by the same measure.
_MAX_NAMES_PER_KEY = 2048  # Further arrays share their key's digest, so that votes stay small.
_MAX_NANS_PER_KEY = 8


class StateDigests(NamedTuple):
    digests: dict[str, int]  # One for each array, and one for all else under each top-level key.
    arrays: set[str]  # The names of the arrays that hold more than one number.
    nans: tuple[str, ...]
    cost: int  # Of digesting it, in bytes of an array.
    size: int  # A snapshot should need no more bytes.
    plain: int  # A digest of all but the arrays. One with no dimension counts as a plain value.
    total: int  # The sum of the arrays' digests. See `flips`.


def period(cost: int, step_s: float = 0.0) -> int:
    """The state is due for a check at each multiple of this step."""
    allowed = int(_BYTES_A_SECOND * step_s) if step_s >= _LONG_STEP_S else _BYTES_A_STEP
    return min(1 << (cost // allowed).bit_length(), LONGEST_PERIOD)


@paused()
def survey(values: dict[Any, Any]) -> StateDigests:
    """Digests the state, and also finds its NaNs, its size and what that costs."""
    found = {_KEYS: _digest(ascii(sorted(map(str, values))).encode())}
    arrays: set[str] = set()
    shaped: set[str] = set()
    nans: list[str] = []
    characters = nbytes = total = 0
    for key, value in values.items():
        name, flattener = child_name("", key), Flattener()
        outline = json.dumps(flattener.flatten(value, name))
        scans = dict(zip(flattener.arrays, scan_all(list(flattener.arrays.values())), strict=True))
        own = [(label, digest) for label, (digest, _) in scans.items()]
        named = dict(own[:_MAX_NAMES_PER_KEY])
        rest = f"{outline}{named.get(name)}{own[_MAX_NAMES_PER_KEY:]}"
        found |= named | {name: _digest(rest.encode())}
        large = {label for label, array in flattener.arrays.items() if array.size > 1}
        arrays |= large - flattener.opaque
        shaped |= {x for x, array in flattener.arrays.items() if array.ndim} - flattener.opaque
        with_nans = [label for label, (_, has_nan) in scans.items() if has_nan]
        with_nans += [label for label, x in flattener.odd_floats.items() if _has_nan(x)]
        nans += ([name] * flattener.has_plain_nan + with_nans)[:_MAX_NANS_PER_KEY]
        characters += len(outline)
        total += sum(digest for _, digest in own)
        nbytes += sum(array.nbytes for array in flattener.arrays.values())
    cost = nbytes + characters * _BYTES_A_CHARACTER
    size = nbytes + characters * _HEADER_BYTES_A_CHARACTER + 4096
    plain = sum(digest for name, digest in found.items() if name not in shaped) % 2**64
    return StateDigests(found, arrays, tuple(nans), cost, size, plain, total % 2**64)


def _has_nan(array: NDArray[Any]) -> bool:
    return bool(np.isnan(as_array(array)).any())


def digests(values: dict[Any, Any]) -> dict[str, int]:
    return survey(values).digests


def changed_names(old: dict[str, int], new: dict[str, int]) -> list[str]:
    """The names whose digests differ, including any that only one side has."""
    return [name for name in old | new if old.get(name) != new.get(name)]


def array_digest(array: NDArray[Any]) -> int:
    return scan_all([array])[0][0]


def layout_digests(values: dict[Any, Any], record: dict[str, Any]) -> dict[str, int]:
    """Digests of a snapshot's record, by the top-level key of which each of its entries speaks."""
    found: dict[str, list[Any]] = {child_name("", key).split(".")[0]: [] for key in values}
    found[_ORDER] = [child_name("", key) for key in values]
    for title, section in record.items():
        for key, part in section.items() if title in _NESTED else [(title, section)]:
            for name in part:
                entry = key, name, part[name] if isinstance(part, dict) else None
                found.setdefault(name.lstrip("+").split(".")[0], []).append(entry)
    return {name: _digest(json.dumps(entries).encode()) for name, entries in found.items()}
