"""What a machine says of the results that it holds, at a cost that does not grow with the machines.

Results fall into *batches*, by the slots that contribute to them. The machine that holds a batch's
first slot has all of it, and alone lists it for the leader. Every machine's vote has one `Batch`
for each, so that those that hold the same keys are compared.
"""

from collections.abc import Sequence
from typing import NamedTuple

from samestep.core.entries import digest_of
from samestep.core.messages.agents import Batch, ResultDigest, ResultList
from samestep.core.reduce.spec import Spec, label
from samestep.core.reduce.tree import Spans

_NAMED_CHARACTERS = 100


class Outcome(NamedTuple):
    spec: Spec
    checksum: int
    scalar: int | float | None


class HeldResults:
    def __init__(self, own_slots: Spans) -> None:
        self._own_slots = own_slots
        self._batches: dict[int, tuple[int, Batch]] = {}  # Each with a digest of its keys.
        self._listed: list[ResultDigest] = []
        self._bytes = self._common_bytes = 0

    def add(self, outcomes: Sequence[Outcome]) -> None:
        """Takes one result, or those of one pack. Their order does not count."""
        spec = outcomes[0].spec
        slots = digest_of((spec.members, spec.first, spec.leaves))
        empty = Batch(0, 0, label(spec.name)[:_NAMED_CHARACTERS])
        keys, batch = self._batches.get(slots, (slots, empty))
        digests = [
            digest_of((each.spec.name, each.spec.dtype, each.spec.result_shape, each.checksum))
            for each in outcomes
        ]
        keys += sum(digest_of((slots, each.spec.name)) for each in outcomes)
        digest = (batch.digest + sum(digests)) % 2**64
        self._batches[slots] = keys % 2**64, Batch(digest, batch.count + len(digests), batch.key)
        if any(start == 0 for start, _ in spec.leaves_of(self._own_slots)):
            self._listed += (
                ResultDigest(each.spec.name, digest, each.scalar)
                for each, digest in zip(outcomes, digests, strict=True)
            )
            size = sum(each.spec.result_bytes for each in outcomes)
            self._bytes += size
            self._common_bytes += 0 if spec.members else size

    def batches(self) -> dict[int, Batch]:
        return dict(self._batches.values())

    def listed(self, dealing: int, step: int, place: int) -> ResultList | None:
        listed = tuple(self._listed)
        sizes = self._bytes, self._common_bytes
        return ResultList(dealing, step, place, listed, *sizes) if listed else None
