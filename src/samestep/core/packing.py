"""Many small keys in one vector, so that they cost one reduction instead of hundreds.

Every element has its own sum tree, so packing changes no bit. Each key keeps its own spec and
digest, so the ledger cannot tell whether it was packed.
"""

import math
from functools import lru_cache
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from samestep.core.spec import Spec

Field = tuple[str, tuple[int, ...], bool]
"""A key, its shape, and whether it is a tensor."""

_GRAIN = 64  # Elements. Each key starts on a multiple, so its result is aligned like any array.
_decode = msgspec.msgpack.Decoder(tuple[Field, ...]).decode


class Packed(NamedTuple):
    spec: Spec
    start: int  # In bytes of the pack's result.
    stop: int


def offsets(fields: tuple[Field, ...]) -> list[int]:
    """The element at which each key starts, and then the pack's length."""
    found = [0]
    for _, shape, _ in fields:
        found.append(found[-1] + -(-math.prod(shape) // _GRAIN) * _GRAIN)
    return found


@lru_cache(maxsize=256)
def contents(pack: Spec, listing: bytes) -> list[Packed]:
    """What a pack holds, given its encoded fields."""
    fields, itemsize = _decode(listing), pack.result_dtype.itemsize
    return [
        Packed(
            replace(pack, key=key, shape=shape, tensor=tensor),
            offset * itemsize,
            (offset + math.prod(shape)) * itemsize,
        )
        for (key, shape, tensor), offset in zip(fields, offsets(fields), strict=False)
    ]
