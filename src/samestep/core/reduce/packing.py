"""Many small keys in one vector, so that they cost one reduction instead of hundreds.

Every element has its own sum tree, so packing changes no bit. Each key keeps its own spec and
digest, so the ledger cannot tell whether it was packed. A pack's listing says all that it holds, so
a rank that contributed nothing can read it too.

A slot's packs for one group form a numbered series, and a pack's key holds a digest of its listing,
which names the pack before it. So two slots' packs meet only if they, and all before them, hold the
same keys in the same order. From the first that differ, `protocol.member.packs` takes them apart
again.
"""

import math
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from samestep.core.entries import Record, digest_of, encode
from samestep.core.reduce import arithmetic
from samestep.core.reduce.spec import Name, Op, Spec, TensorKind
from samestep.core.reduce.tree import Span, Spans

Field = tuple[str, tuple[int, ...], TensorKind]
"""A key, its shape, and whether it is a tensor."""

Series = tuple[str, Spans, int]
"""A group's name and members, and how many of those contribute."""

Kind = tuple[Series, Op, str]
"""What all keys of a pack have in common. The last part is the dtype."""

SMALL_BYTES = 2 << 20  # Copying less than this takes less time than a reduction of its own.
_GRAIN = 64  # Elements. Each key starts on a multiple, so its result is aligned like any array.
_KEPT_STEPS = 4


class _Listing(Record, frozen=True):
    kind: Kind
    number: int
    after: str
    fields: tuple[Field, ...]


class KeyPlace(NamedTuple):
    """Where one key lies in a vector, in elements."""

    spec: Spec
    start: int
    stop: int


class Pack:
    def __init__(self, listing: bytes) -> None:
        found = msgspec.msgpack.decode(listing, type=_Listing)
        self.listing, self.number = listing, found.number
        self.series, op, dtype = found.kind
        group, members, leaves = self.series
        self.places: dict[Name, KeyPlace] = {}
        start = 0
        for key, shape, tensor in found.fields:
            spec = Spec(group, key, op, dtype, shape, tensor, members, 0, leaves)
            size = math.prod(shape)
            self.places[group, key] = KeyPlace(spec, start, start + size)
            start += padded(size)
        key = f"(packed with {found.fields[0][0]!r}: {digest_of(listing):016x})"
        self.spec = Spec(group, key, op, dtype, (start,), False, members, 0, leaves, packed=True)
        self.specs = frozenset(place.spec for place in self.places.values())
        bounds = np.array([place[1:] for place in self.places.values()], np.uint64)
        self.bounds = bounds * self.spec.result_dtype.itemsize  # Each key's bytes in the result.

    @cached_property
    def is_filled(self) -> NDArray[np.bool_]:
        """For each element, whether it is a key's. Those between two keys may hold anything."""
        edges = self.bounds.astype(np.intp).ravel() // self.spec.result_dtype.itemsize
        return np.repeat(np.arange(len(edges)) % 2 == 0, np.diff(edges, append=self.spec.shape))

    def itemsize(self, span: Span) -> int:
        """The bytes of one element, in a contribution that is the sum of these leaves."""
        dtype = arithmetic.DTYPES[self.spec.dtype]
        if span[1] - span[0] > 1:
            dtype = arithmetic.partial_dtype(dtype)
        return dtype.itemsize


def is_small(op: Op, size: int) -> bool:
    """Whether a key of that many bytes is packed. Nothing else counts, so all ranks agree."""
    return 0 < size < SMALL_BYTES and op in arithmetic.OPS


def series_of(spec: Spec) -> Series:
    return spec.group, spec.members, spec.leaves


def padded(elements: int) -> int:
    return -(-elements // _GRAIN) * _GRAIN


class _Recent:
    """Most programs send the same packs at every step. Those that go unused are soon forgotten."""

    def __init__(self) -> None:
        self._period = 0
        self._used: dict[bytes, Pack] = {}
        self._used_before: dict[bytes, Pack] = {}

    def described(self, listing: bytes) -> Pack:
        pack = self._used.get(listing)
        if pack is None:
            pack = self._used[listing] = self._used_before.get(listing) or Pack(listing)
        return pack

    def enter_step(self, step: int) -> None:
        if step // _KEPT_STEPS != self._period:
            self._period, self._used, self._used_before = step // _KEPT_STEPS, {}, self._used


_recent = _Recent()
described, enter_step = _recent.described, _recent.enter_step


def following(last: Pack | None, kind: Kind, fields: tuple[Field, ...]) -> Pack:
    """The pack that holds these keys, if its slot's last pack of the series was `last`."""
    number, after = (0, "") if last is None else (last.number + 1, last.spec.key)
    return described(encode(_Listing(kind, number, after, fields)))
