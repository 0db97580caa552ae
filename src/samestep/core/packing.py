"""Many small keys in one vector, so that they cost one reduction instead of hundreds.

Every element has its own sum tree, so packing changes no bit. Each key keeps its own spec and
digest, so the ledger cannot tell whether it was packed.

A slot's packs are numbered, and a pack's key holds a digest of its listing, which names the pack
before it. So two slots' packs meet only if they, and all before them, hold the same keys in the
same order. From the first that differ, `protocol.packs` takes them apart again.
"""

import math
from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from samestep.core import arithmetic
from samestep.core.entries import Record, digest_of, encode
from samestep.core.spec import Name, Op, Spec
from samestep.core.tree import Span

Field = tuple[str, tuple[int, ...], bool]
"""A key, its shape, and whether it is a tensor."""

_GRAIN = 64  # Elements. Each key starts on a multiple, so its result is aligned like any array.
_CACHED = 1024  # Programs send the same packs at every step.


class _Listing(Record, frozen=True):
    op: Op
    dtype: str
    leaves: int
    number: int
    after: str
    fields: tuple[Field, ...]


class Place(NamedTuple):
    """Where one key lies in a vector, in elements."""

    spec: Spec
    start: int
    stop: int


class Pack:
    def __init__(self, listing: bytes) -> None:
        found = msgspec.msgpack.decode(listing, type=_Listing)
        self.listing, self.number = listing, found.number
        key = f"(packed with {found.fields[0][0]!r}: {digest_of(listing):016x})"
        kind = Spec("", key, found.op, found.dtype, (), False, (), 0, found.leaves)
        self.places: dict[Name, Place] = {}
        start = 0
        for key, shape, tensor in found.fields:
            spec, size = replace(kind, key=key, shape=shape, tensor=tensor), math.prod(shape)
            self.places[spec.name] = Place(spec, start, start + size)
            start += padded(size)
        self.spec = replace(kind, shape=(start,))
        self.specs = frozenset(place.spec for place in self.places.values())
        bounds = np.array([place[1:] for place in self.places.values()], np.uint64)
        self.bounds = bounds * kind.result_dtype.itemsize  # Each key's bytes in the result.

    def itemsize(self, span: Span) -> int:
        """In a contribution that stands for these leaves."""
        dtype = arithmetic.DTYPES[self.spec.dtype]
        if span[1] - span[0] > 1:
            dtype = arithmetic.partial_dtype(dtype)
        return dtype.itemsize


def padded(elements: int) -> int:
    return -(-elements // _GRAIN) * _GRAIN


@lru_cache(_CACHED)
def described(listing: bytes) -> Pack:
    return Pack(listing)


@lru_cache(_CACHED)
def following(
    last: Pack | None, op: Op, dtype: str, leaves: int, fields: tuple[Field, ...]
) -> Pack:
    """The pack that holds these keys, if its slot's last pack was `last`."""
    number, after = (0, "") if last is None else (last.number + 1, last.spec.key)
    return Pack(encode(_Listing(op, dtype, leaves, number, after, fields)))
