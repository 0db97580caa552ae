"""Who a job's coordinators are. Their number is fixed, and one seat at a time changes hands."""

from collections.abc import Iterable

from samestep.core.entries import Record

_REMEMBERED = 32


class Seats(Record, frozen=True, tag=True):
    """A set of coordinators. It is stored data, like an entry."""

    first: tuple[str, ...]  # The sorted list with which the coordinators were started.
    addresses: tuple[str, ...]  # Who has each of those seats now,
    since: tuple[int, ...]  # and the number of the change that gave it to them.
    recent: tuple[tuple[int, str], ...] = ()  # The last changes: each one's seat, and who left it.
    # The first change draws this, since a job may later begin anew with the same list.
    line: int = 0
    first_length: int = 0  # How many entries the ledger had at that change.

    @classmethod
    def of(cls, coordinators: Iterable[str]) -> "Seats":
        first = tuple(sorted(coordinators))
        return cls(first, first, (0,) * len(first))

    @property
    def number(self) -> int:
        """How many changes there have been."""
        return max(self.since, default=0)

    @property
    def lists(self) -> list[tuple[str, ...]]:
        """The sorted lists by which the job is known, from the present one back to the first."""
        addresses, found = list(self.addresses), [tuple(sorted(self.addresses))]
        for seat, former in reversed(self.recent):
            addresses[seat] = former
            found.append(tuple(sorted(addresses)))
        return [*found, self.first]

    def replacing(self, old: str, new: str, *, line: int, length: int) -> "Seats":
        """The next set. Only a first change takes `line`, and the ledger's `length`."""
        assert new not in self.addresses
        seat, addresses, since = self.addresses.index(old), list(self.addresses), list(self.since)
        addresses[seat], since[seat] = new, self.number + 1
        recent = (*self.recent, (seat, old))[-_REMEMBERED:]
        origin = (self.line, self.first_length) if self.number else (line, length)
        return Seats(self.first, tuple(addresses), tuple(since), recent, *origin)

    def succeeds(self, other: "Seats") -> bool:
        """Whether this is a later set of the job that `other` names."""
        if self.number <= other.number:
            return False
        return self.line == other.line if other.number else other.first in self.lists

    def is_next_after(self, other: "Seats") -> bool:
        is_next = self.first == other.first and self.number == other.number + 1
        return is_next and self.succeeds(other)

    def is_related(self, other: "Seats") -> bool:
        return self == other or self.succeeds(other) or other.succeeds(self)

    def tenure(self, address: str) -> range:
        """The numbers of the sets, up to this one, through which it has held its present seat."""
        if address not in self.addresses:
            return range(0)
        return range(self.since[self.addresses.index(address)], self.number + 1)
