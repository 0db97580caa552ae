"""Who a job's coordinators are. Their number is fixed, and one seat at a time changes hands.

Coordinators that begin anew with another list begin the next epoch, so no set that they have left
behind passes for a later one.
"""

from collections.abc import Iterable

from samestep.core.entries import Record

_REMEMBERED = 32


def name_of(addresses: Iterable[str]) -> str:
    return ",".join(sorted(addresses))


class Seats(Record, frozen=True, tag=True):
    """A set of coordinators. It is stored data, like an entry."""

    first: tuple[str, ...]  # The sorted list with which the coordinators were started.
    addresses: tuple[str, ...]  # Who has each of those seats now,
    since: tuple[int, ...]  # and the number of the change that gave it to them.
    recent: tuple[tuple[int, str], ...] = ()  # The last changes: each one's seat, and who left it.
    # The first change draws this, since a job may later begin anew with the same list.
    line: int = 0
    first_length: int = 0  # How many entries the ledger had at that change.
    epoch: int = 0  # How often the coordinators have begun anew since a seat first moved.

    @classmethod
    def of(cls, coordinators: Iterable[str]) -> "Seats":
        first = tuple(sorted(coordinators))
        return cls(first, first, (0,) * len(first))

    @property
    def number(self) -> int:
        """How many changes there have been."""
        return max(self.since, default=0)

    @property
    def name(self) -> str:
        """By which a ledger remembers that it has promised in this list."""
        return name_of(self.addresses)

    @property
    def order(self) -> tuple[int, int]:
        return self.epoch, self.number

    @property
    def is_plain(self) -> bool:
        """Whether its list says all of it."""
        return self.order == (0, 0)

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
        return Seats(self.first, tuple(addresses), tuple(since), recent, *origin, self.epoch)

    def after(self, last: "Seats") -> "Seats":
        """The set with which this list takes over from another."""
        assert not self.number
        return Seats(self.first, self.addresses, self.since, epoch=last.epoch + 1)

    def succeeds(self, other: "Seats") -> bool:
        """Whether this is a later set of the job that `other` names."""
        if self.order <= other.order:
            return False
        if not other.number:
            return other.first in self.lists
        return self.line == other.line if self.epoch == other.epoch else self.first == other.first

    def is_next_after(self, other: "Seats") -> bool:
        is_next = self.first == other.first and self.order == (other.epoch, other.number + 1)
        return is_next and self.succeeds(other)

    def is_related(self, other: "Seats") -> bool:
        return self == other or self.succeeds(other) or other.succeeds(self)

    def tenure(self, address: str) -> range:
        """The numbers of the sets, up to this one, through which it has held its present seat."""
        if address not in self.addresses:
            return range(0)
        return range(self.since[self.addresses.index(address)], self.number + 1)

    def keeps_seat(self, address: str, before: "Seats") -> bool:
        """Whether it has held its seat ever since that earlier set."""
        if self.epoch != before.epoch:
            return self.first == before.first and not (self.number or before.number)
        return before.number in self.tenure(address)


class Holding(Record, frozen=True):
    """What one ledger says of the coordinators."""

    seats: Seats | None = None  # The last set that it knows to have been in force, unless plain.
    settled: int = 0  # How many of its entries are known to be committed.

    def leads_to(self, seats: Seats) -> bool:
        """Whether that set may have come of this ledger's, by changes that it has missed."""
        own = self.seats
        if not seats.number or (own and not (own.epoch == seats.epoch and seats.succeeds(own))):
            return False
        # A set ends with its change, so one that has gone on past that point is another.
        return bool(own and own.number) or self.settled <= seats.first_length

    def start_among(self, given: Seats, *, is_spare: bool = False) -> Seats:
        """The set in which its coordinator starts. A spare begins no epoch."""
        own = self.seats
        if own is None or own == given:
            return given
        if given.number:  # A launcher has found that it is in force.
            return own if own.epoch == given.epoch and own.succeeds(given) else given
        if own.succeeds(given):
            return own
        return given if is_spare or given.epoch > own.epoch else given.after(own)
