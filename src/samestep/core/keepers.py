"""The ranks that carry each piece of data outside `state`. See journal/keepers.md."""

from operator import itemgetter

from msgspec import field

from samestep.core.carried import MOST_NAMED
from samestep.core.entries import Record, StateCheck

REST = "the rest of its data"
FORESEEN = "(foreseen) "  # Before the name of data that a rank may come to change by itself.
WITNESS = "(its own state)"  # It is foreseen on a rank that skips a change which others may make.
PASSES = "(its passes)"  # It is foreseen on every rank of a program that uses `step.replayed`.
_MOST_VALUES = 4


class Keepers(Record, frozen=True):
    """Any rank between the two counts as one of them."""

    first: int
    last: int
    needed: int = 0  # The highest rank with a value of its own that `holders` lacks.
    # In a vote, the lowest rank with each value, by its digest. A copy of another's is left out.
    holders: dict[int, int] = field(default_factory=dict)

    @classmethod
    def only(cls, rank: int, digest: int | None) -> "Keepers":
        return cls(rank, rank, holders={} if digest is None else {digest: rank})

    def __or__(self, other: "Keepers") -> "Keepers":
        pairs = [*self.holders.items(), *other.holders.items()]
        lowest = dict(sorted(pairs, key=itemgetter(1), reverse=True))
        holders = dict(sorted(lowest.items(), key=itemgetter(1))[:_MOST_VALUES])
        dropped = (rank for digest, rank in lowest.items() if digest not in holders)
        needed = max(self.needed, other.needed, *dropped)
        return Keepers(min(self.first, other.first), max(self.last, other.last), needed, holders)

    @property
    def last_needed(self) -> int:
        """The ranks above this one hold no value that the others lack."""
        return max(self.first, self.needed, *self.holders.values())


def of_higher_ranks(state: StateCheck) -> list[str]:
    """The data of which some rank has a value that rank 0 lacks."""
    needed = zip(state.keepers, state.needed, strict=False)
    return [name for name, rank in needed if rank and not name.startswith(FORESEEN)]


def merged(ours: dict[str, Keepers], theirs: dict[str, Keepers]) -> dict[str, Keepers]:
    """Only a few are named, but no rank is left out."""
    rests = {x: FORESEEN * x.startswith(FORESEEN) + REST for x in sorted({*ours, *theirs})}
    named = {
        rest: [name for name in rests if name != rest == rests[name]][:MOST_NAMED]
        for rest in set(rests.values())
    }
    found: dict[str, Keepers] = {}
    for name, each in (*ours.items(), *theirs.items()):
        key = name if name in named[rests[name]] else rests[name]
        found[key] = found.get(key, each) | each
    return dict(sorted(found.items()))
