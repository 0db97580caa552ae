"""What coordinators send each other. Any message may be lost, late or repeated.

A term is won at most once, and its leader writes each index once. So (term, index) names the
same entry everywhere, and two logs that share a term agree on all that comes before it. That holds
for one set of coordinators, and `lineage` deals with the logs of others.
"""

from bisect import bisect_right
from collections.abc import Callable, Mapping
from operator import itemgetter
from typing import NamedTuple

from msgspec import Struct

from samestep.core.seats import Seats


class Sighting(NamedTuple):
    """A ledger that a ballot has named at an address."""

    address: str
    ledger_id: int
    last_term: int


class Stay(NamedTuple):
    """A ledger's time in one list of coordinators, while no seat has had another ledger."""

    name: str  # That list's `Seats.name`.
    first_term: int
    sightings: tuple[Sighting, ...] = ()


# The list in which a log was stored, and each in which its ledger has promised since.
Lists = tuple[Stay, ...]
NO_LISTS: Lists = (Stay("", 0),)  # Of an empty ledger, or one that a release up to 0.6 wrote.


def next_stay(lists: Lists, name: str, term: int, ids: Mapping[str, int]) -> Stay:
    """`ids` has each seat's ledger, or 0 if the ballot lacks it. Then the last sighting holds."""
    unheard = {address for address, each in ids.items() if not each}
    kept = [x for x in lists[-1].sightings if x.address in unheard]
    new = [Sighting(address, each, term) for address, each in ids.items() if each]
    return Stay(name, term, tuple(sorted(kept + new)))


def with_promise(lists: Lists, name: str, term: int, ids: Mapping[str, int]) -> Lists:
    last, stay = lists[-1], next_stay(lists, name, term, ids)
    if last.name == name and {x[:2] for x in last.sightings} <= {x[:2] for x in stay.sightings}:
        return (*lists[:-1], stay._replace(first_term=last.first_term))
    return (*lists, stay)


class Position(NamedTuple):
    """How advanced a log is. The term counts first: a long log may be a stale one."""

    term: int
    length: int


class Outline(Struct, frozen=True, array_like=True):
    """A log without its payloads.

    Each opening is (term, index of the term's first entry). It stands for the empty entry with
    which a leader starts, and takes no index, so payloads are numbered from 0 without gaps.
    """

    openings: tuple[tuple[int, int], ...] = ()
    length: int = 0
    # The next set, if the last opening proposes one (rule 10). No entry follows that opening.
    proposal: Seats | None = None

    @property
    def term(self) -> int:
        return self.openings[-1][0] if self.openings else 0

    @property
    def position(self) -> Position:
        return Position(self.term, self.length)

    def term_at(self, index: int) -> tuple[int, int]:
        """The term of an entry, and the index at which that term's entries stop."""
        at = bisect_right(self.openings, index, key=itemgetter(1)) - 1
        return self.openings[at][0], self._stop(at)

    def shared_with(self, other: "Outline") -> int:
        """How many leading entries the two logs have in common."""
        shared = 0
        for at, (ours, theirs) in enumerate(zip(self.openings, other.openings, strict=False)):
            if ours != theirs:
                break
            shared = min(self._stop(at), other._stop(at))
        return shared

    def _stop(self, at: int) -> int:
        return self.openings[at + 1][1] if at + 1 < len(self.openings) else self.length


class Block(Struct, frozen=True, array_like=True):
    """Consecutive entries of one term."""

    term: int
    start: int
    payloads: list[bytes]

    @property
    def stop(self) -> int:
        return self.start + len(self.payloads)


class Ballot(Struct, frozen=True, array_like=True):
    """One election: who stands, for which term, and the boot ids that may take part (rule 2)."""

    leader: str
    term: int
    roster: tuple[int, ...]
    ledger_ids: tuple[int, ...] = ()  # For rule 9: by seat, with 0 for one outside the roster.


class Claim(Struct, frozen=True, array_like=True):
    """What a coordinator shows of its settled entries (rule 8)."""

    length: int
    digests: dict[int, int]  # Of its first so many entries.
    asks: tuple[int, ...]  # The counts at which it wants its peers' digests.


class Ending(Struct, frozen=True, array_like=True):
    """How much of a log is known to be committed (rule 8)."""

    settled: int
    settled_digest: int
    digest: int | None  # Of the whole log, unless more than its last entry is unsettled.


class Heritage(Struct, frozen=True, array_like=True):
    """What a coordinator's launcher found of the job's earlier runs (rule 9)."""

    company: str  # The coordinators among which its ledger last had a leader, if that is known.
    ledgers: tuple[str, ...]  # The ids of those of their ledgers that have no more than it.
    suffices: bool  # Whether the job may go on from its ledger without a majority.
    remedy: str = ""  # The command that would let it.
    once_settled: int = 0  # What its ledger had, if that is known to have been put back.
    elsewhere: tuple[str, ...] = ()  # Later lists, on other hosts, in which one of those promised.


class _Message(Struct, array_like=True, tag=lambda name: f"ledger.{name.lower()}"):
    sender: str


class PeerStatus(_Message):
    """The heartbeat between coordinators, which also answers rule 2's poll.

    It never waits for the disk.

    But for its seats, its claim, its heritage, its lists and its id, it only decides who campaigns
    and when, so a stale one costs only time.
    """

    seats: Seats
    boot: int
    promised: int
    voter: bool
    position: Position
    leader: str | None  # Who leads or campaigns, as far as the sender can hear.
    hears: tuple[str, ...]
    claim: Claim
    lacks_machines: bool = False  # What that leader says of itself. See `Lead`.
    slack: int = 0  # See `Peers.slack`.
    heritage: Heritage | None = None
    most_settled: int = 0  # The most entries that a seat's ledger has claimed to the sender.
    lists: Lists = NO_LISTS
    ledger_id: int = 0  # An emptied disk has a new one, and a backup has not.
    echo: int = 0  # The highest promise that it has heard of.
    filler: bytes = b""  # So that it is not heard over a link that carries only small packets.


class Prepare(_Message):
    ballot: Ballot


class Promise(_Message):
    ballot: Ballot
    voter: bool
    outline: Outline
    ending: Ending
    lists: Lists
    ledger_id: int

    @property
    def position(self) -> Position:
        return self.outline.position


Elector = PeerStatus | Promise


class Confirm(_Message):
    ballot: Ballot


class Confirmed(_Message):
    ballot: Ballot


class Refuse(_Message):
    ballot: Ballot
    boot: int
    promised: int


class Append(_Message):
    """The end of the leader's log. With no payloads it repeats how long that log is."""

    ballot: Ballot
    block: Block
    reported: int
    probe: int  # Echoed by the next `Stored`, to prove that the reply is fresh.
    outline: Outline | None  # Sent until the follower has acknowledged the opening.


class Stored(_Message):
    """The sender's disk holds this much of the leader's log, the opening included."""

    ballot: Ballot
    length: int
    probe: int


class Fetch(_Message):
    """Asks for entries by term and index.

    It needs no ballot, since those name one entry for good.
    """

    term: int
    start: int


class Fetched(_Message):
    block: Block


Message = (
    PeerStatus
    | Prepare
    | Promise
    | Confirm
    | Confirmed
    | Refuse
    | Append
    | Stored
    | Fetch
    | Fetched
)
Send = Callable[[str, Message], None]
