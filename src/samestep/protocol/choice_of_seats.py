"""Which set of coordinators a host of `launch` takes for its job's, until it has met a leader.

The ledger that has come furthest names the last set. If the launch cannot seat that, other
hosts begin the next epoch. A host chooses from its own disk, and again from all that it hears, so
hosts that hear each other come to agree. Silence changes no choice. A wrong one costs only time,
since the ledgers decide whether a set may elect (rules 9 and 12 of docs/ledger.md).
"""

from collections.abc import Collection
from dataclasses import dataclass, field
from itertools import cycle

from samestep.core.messages.status import Presence
from samestep.core.seats import Holding, Seats
from samestep.protocol.succession import host_in, moved_to


@dataclass
class Outset:
    """What a host knows before it has met a leader."""

    listed: Seats  # On the first of `hosts`.
    hosts: Collection[str]
    holdings: list[Holding] = field(default_factory=list)  # Its own, and all that it has heard of.
    is_last_command: bool = False  # Whether it had these `hosts` when it last met a leader.
    former_name: str = ""  # Of one of the first hosts, if it had another then.

    def __post_init__(self) -> None:
        self._own_settled = _longest(self.holdings)

    def hear(self, called: Seats, words: Collection[Presence]) -> None:
        """`called` is the set to which coordinators have sent it."""
        told = [Holding(called)] if called.number else []
        told += [word.holding for word in words if word.holding]
        self.holdings = list(dict.fromkeys([*self.holdings, *told]))

    def choose(self, words: Collection[Presence] = ()) -> Seats:
        """`words` are the last that it has heard from coordinators of the same launch."""
        last = last_set(self.holdings) or self.listed
        if (not last.number and last.first == self.listed.first) or self._can_seat(last, words):
            return last
        return self._heirs(last, words).after(last)

    def _heirs(self, last: Seats, words: Collection[Presence]) -> Seats:
        """The first hosts, unless it takes later ones to have most of the last ledgers."""
        first = set(map(host_in, self.listed.first))
        staying = [each for each in last.addresses if host_in(each) in self.hosts]
        among_first, half = sum(host_in(x) in first for x in staying), len(last.addresses) // 2
        is_needed = among_first <= half < len(staying) and ports_of(last) == ports_of(self.listed)
        if not is_needed or self._is_given_up(last, words):
            return self.listed
        free = cycle(sorted(self.hosts, key=set(map(host_in, staying)).__contains__))
        lost = sorted({*last.addresses} - {*staying})
        return Seats.of([*staying, *(moved_to(next(free), each) for each in lost)])

    def _can_seat(self, last: Seats, words: Collection[Presence]) -> bool:
        hosts = set(map(host_in, last.addresses))
        serving = [word for word in words if word.seats == last]
        # A host that was launched in a dead one's place has a seat, and is in no list but its own.
        is_same_job = self.listed.first in last.lists and bool(serving or self.is_last_command)
        if ports_of(last) != ports_of(self.listed) or not (hosts <= {*self.hosts} or is_same_job):
            return False
        return not self._is_given_up(last, words)

    def _is_given_up(self, last: Seats, words: Collection[Presence]) -> bool:
        """Whether a ledger of that set has come to the first hosts under another name."""
        # An old ledger may have learned of that set and then left it, so it has no say in this.
        hosts, near = set(map(host_in, last.addresses)), _longest(self.holdings) - 1
        is_given_up = (self.former_name in hosts and self._own_settled >= near) or any(
            word.seats.epoch > last.epoch and word.seats.first == self.listed.first
            for word in words
            if word.holding and word.holding.seats == last and word.holding.settled >= near
        )
        return is_given_up and not any(word.leads for word in words if word.seats == last)


def last_set(holdings: Collection[Holding]) -> Seats | None:
    """None if the ledger that has come furthest is of a list whose seats never moved.

    Epochs order only the ledgers that come that near, since coordinators that take a history up
    from a shared folder count theirs from 0.
    """
    longest = _longest(holdings)
    near = [each for each in holdings if each.settled >= longest - 1]
    best = max(near, key=lambda x: (x.seats.order if x.seats else (), x.settled), default=Holding())
    later = [each.seats for each in holdings if each.seats and best.leads_to(each.seats)]
    return max(later, key=lambda seats: (seats.order, seats.line), default=best.seats)


def _longest(holdings: Collection[Holding]) -> int:
    return max((each.settled for each in holdings), default=0)


def ports_of(seats: Seats) -> list[str]:
    return sorted(address.rpartition(":")[2] for address in seats.first)
