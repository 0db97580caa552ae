"""Which seat the leader of a launched job moves next, and to which host.

No safety depends on this, since the ledger refuses a change for which it has too few voters. A seat
keeps its port, so a host's seats never collide.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from math import inf

from samestep.core.messages.seats import Offer
from samestep.core.seats import Seats

_GONE_TIMEOUTS = 2
_ANSWER_S = 15.0  # A host whose spare has not taken the seat by then is passed over,
_PASSED_OVER_S = 60.0  # for so long.


def host_in(address: str) -> str:
    return address.rpartition(":")[0]


def moved_to(host: str, address: str) -> str:
    return f"{host}:{address.rpartition(':')[2]}"


class Succession:
    def __init__(self) -> None:
        self._offers: dict[str, tuple[Offer, float]] = {}  # By host, with when each lapses.
        self._seen_at: dict[str, float] = {}  # By seat.
        self._move: tuple[str, str] | None = None
        self._moving_since = 0.0
        self._passed_over: dict[str, float] = {}

    def hear(self, offer: Offer, now: float) -> None:
        self._offers[offer.host] = offer, now + offer.lasts_s

    def forget(self, host: str) -> None:
        self._offers.pop(host, None)

    def is_present(self, host: str, now: float) -> bool:
        return host in self._offers and now < self._offers[host][1]

    def start_over(self) -> None:
        """Call while this coordinator moves no seats. It then cannot tell who is gone."""
        self._seen_at, self._move = {}, None

    def next_move(
        self,
        seats: Seats,
        leader: str,
        voters: Collection[str],
        timeout_s: float,
        now: float,
        *,
        spreads: bool = True,
    ) -> tuple[str, str] | None:
        """The address that is to leave, and the one that is to come.

        Unless it `spreads` them, only seats that are lost or about to be do move.
        """
        self._offers = {host: x for host, x in self._offers.items() if now < x[1]}
        self._passed_over = {host: at for host, at in self._passed_over.items() if now < at}
        offers = {host: offer for host, (offer, _) in self._offers.items()}
        absent = [x for x in seats.addresses if x not in voters and host_in(x) not in offers]
        self._seen_at = {x: self._seen_at.get(x, now) for x in absent}
        leaving = [x for x in seats.addresses if (it := offers.get(host_in(x))) and it.is_leaving]
        if self._move and self._move[0] not in seats.addresses:
            self._move = None
        is_ready = self._move and len({*voters} - {self._move[0]}) > len(seats.addresses) // 2
        if self._move and is_ready and now > self._moving_since + _ANSWER_S:
            self._passed_over[host_in(self._move[1])] = now + _PASSED_OVER_S
        # Before another seat is emptied, each must have a voter. So a notice cuts the wait short.
        wait_s = 0.0 if leaving else _GONE_TIMEOUTS * timeout_s
        urgent = [x for x in absent if now - self._seen_at[x] >= wait_s]
        urgent += sorted(leaving, key=lambda x: (x in voters, x == leader))
        if urgent:
            move = self._best(seats, urgent[0], offers, most=inf if leaving else 0)
        else:
            is_whole = all(x in voters and host_in(x) in offers for x in seats.addresses)
            move = self._spread(seats, leader, offers) if is_whole and spreads else None
        if move != self._move or not is_ready:
            self._move, self._moving_since = move, now
        return move

    def _spread(
        self, seats: Seats, leader: str, offers: Mapping[str, Offer]
    ) -> tuple[str, str] | None:
        """A seat that shares its host or its zone goes where it has fewer neighbours."""
        for old in sorted(seats.addresses, key=lambda x: x != leader)[::-1]:
            crowds = _crowds(seats, old, offers)
            move = self._best(seats, old, offers, most=0)
            if move and crowds[host_in(move[1])] < crowds[host_in(old)]:
                return move
        return None

    def _best(
        self, seats: Seats, old: str, offers: Mapping[str, Offer], *, most: float
    ) -> tuple[str, str] | None:
        """The new host has at `most` so many other seats."""
        crowds, summoned = _crowds(seats, old, offers), self._move and host_in(self._move[1])
        free = [
            (crowds[host], host != summoned, host)
            for host, offer in offers.items()
            if not (offer.is_leaving or host in self._passed_over or host == host_in(old))
            and crowds[host][0] <= most
        ]
        return (old, moved_to(min(free)[2], old)) if free else None


def _crowds(seats: Seats, old: str, offers: Mapping[str, Offer]) -> dict[str, tuple[int, int]]:
    """By host, how many seats but that one are there, and how many will stay in its zone."""
    hosts = Counter(host_in(each) for each in seats.addresses if each != old)
    staying = (offers[x] for x in hosts.elements() if x in offers and not offers[x].is_leaving)
    zones = Counter(offer.zone for offer in staying)
    return {host: (hosts[host], zones[offer.zone]) for host, offer in offers.items()}
