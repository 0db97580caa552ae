"""The ranks that carry each piece of data outside `state`. See journal/keepers.md."""

from samestep.core.carried import MOST_NAMED
from samestep.core.entries import Record

REST = "the rest of its data"


class Keepers(Record, frozen=True):
    """Any rank between the two counts as one of them."""

    first: int
    last: int
    differ: bool = False  # Whether two of them hold other values.
    digest: int | None = None  # A digest of one's value, unless all only hold another's copy.

    def __or__(self, other: "Keepers") -> "Keepers":
        digests = {each.digest for each in (self, other) if each.digest is not None}
        return Keepers(
            min(self.first, other.first),
            max(self.last, other.last),
            self.differ or other.differ or len(digests) > 1,
            min(digests, default=None),
        )

    def are_lost_at(self, size: int) -> bool:
        """Whether the ranks that a job of this size lacks hold something that the others do not."""
        return (self.last if self.differ else self.first) >= size


def merged(ours: dict[str, Keepers], theirs: dict[str, Keepers]) -> dict[str, Keepers]:
    """Only a few are named, but no rank is left out."""
    named = sorted({*ours, *theirs} - {REST})[:MOST_NAMED]
    found: dict[str, Keepers] = {}
    for name, each in (*ours.items(), *theirs.items()):
        key = name if name in named else REST
        found[key] = found.get(key, each) | each
    return dict(sorted(found.items()))
