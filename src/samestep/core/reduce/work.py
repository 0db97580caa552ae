"""Digests of what a worker contributes, by key. A proof compares them between two workers."""

from collections.abc import Mapping

from samestep.core.reduce import arithmetic, packing
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.spec import Name, Spec, label
from samestep.core.reduce.tree import Span

_FAILED = "(a failure)"


def has_failed(*proofs: Mapping[str, int]) -> bool:
    """Whether the body failed on the proof's slots, which says nothing of its bits."""
    return any(digests.get(_FAILED) for digests in proofs)


def is_of_bits(key: str) -> bool:
    """Whether two proofs that first differ in this key were both completed."""
    return key != _FAILED


class Work:
    """Neither the order of the contributions nor the way in which they are packed counts."""

    def __init__(self) -> None:
        self.digests = {_FAILED: 0}

    def add(self, name: Name, data: Bytes) -> None:
        key = label(name)
        self.digests[key] = (self.digests.get(key, 0) + arithmetic.checksum(data)) % 2**64

    def add_sent(self, spec: Spec, listing: bytes, span: Span, data: Bytes) -> None:
        """Adds a contribution as it is sent to the agent."""
        if spec.piece is not None and not data.size:
            return
        if not listing:
            self.add(spec.name, data)
            return
        pack = packing.described(listing)
        itemsize = pack.itemsize(span)
        for name, (_, start, stop) in pack.places.items():
            self.add(name, data[start * itemsize : stop * itemsize])

    def fail(self, rank: int) -> None:
        """Makes these digests differ from those of every other rank."""
        self.digests[_FAILED] = rank + 1
