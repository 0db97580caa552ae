"""The carried data that is equal on all ranks, which a new worker gets from its donor.

Each vote shows digests of it, and the ledger has what they last had in common.
See journal/donors.md.
"""

from msgspec import field

from samestep.core.entries import Common, Record

MOST_COMMON = 64  # Names. A rank that carries more is a keeper.
DONATED = b"donated "  # Before the carried bytes that come with a live worker's state.


class Shown(Record, frozen=True):
    """One rank's data, on entering a step. It does not say which rank, so most are equal."""

    digests: dict[str, int] = field(default_factory=dict)  # Of what a donor could give it, by name.
    needs: int = 0  # How many names it keeps. One more, if it may change data where no other does.


class Showing(Record, frozen=True):
    """What some ranks have shown, together."""

    digests: dict[str, int] = field(default_factory=dict)  # Those that all of them have.
    ranks: tuple[int, int] = (0, 0)  # The lowest and the highest.
    # For each count of `Shown.needs`, the lowest and the highest rank with it. Rank 0 is left out.
    needs: dict[int, tuple[int, int]] = field(default_factory=dict)
    is_partial: bool = False  # Some other rank has no vote.

    @classmethod
    def of(cls, rank: int, shown: Shown) -> "Showing":
        if not shown.digests:
            return NOTHING
        return cls(shown.digests, (rank, rank), {shown.needs: (rank, rank)} if rank else {})

    def __and__(self, other: "Showing") -> "Showing":
        if not (digests := dict(sorted(self.digests.items() & other.digests.items()))):
            return NOTHING
        needs = self.needs | {x: span(y, self.needs.get(x, y)) for x, y in other.needs.items()}
        is_partial = self.is_partial or other.is_partial
        return Showing(digests, span(self.ranks, other.ranks), needs, is_partial)

    def common(self, before: Common, size: int) -> Common:
        """One rank agrees with itself on everything. A rank with no vote stays what it was."""
        if self.ranks[0] == self.ranks[1] or (self.is_partial and not before.names):
            return Common()
        apart = [ranks for count, ranks in self.needs.items() if count > len(self.digests)]
        if self.is_partial and len(apart) == len(self.needs):
            apart = [(1, size - 1)]  # Those that have no vote are likely to be no different.
        elif self.is_partial and before.apart:
            apart.append(before.apart)
        return Common(tuple(self.digests), span(*apart) if apart else None, self.is_partial)


NOTHING = Showing()


def span(*spans: tuple[int, int]) -> tuple[int, int]:
    return min(first for first, _ in spans), max(last for _, last in spans)
