"""What one coordinator knows of the others. It decides timing, and never safety.

Silence is counted in this coordinator's own ticks and not by a clock, so one that was itself
paused or starved does not wake up blaming everybody else.
"""

from collections.abc import Collection

from samestep.core.seats import Seats
from samestep.protocol.consensus.heritage import count_votes
from samestep.protocol.consensus.messages import Elector, PeerStatus, Refuse

SILENCE_TICKS = 10
_BYTES_IN_A_TICK, _MOST_SLACK = 64 << 10, 600


class Peers:
    def __init__(self, me: str, seats: Seats) -> None:
        self.me, self.seats = me, seats
        self.coordinators = tuple(sorted(seats.addresses))
        self.is_seated = me in self.coordinators
        self.others = [address for address in self.coordinators if address != me]
        self.majority = len(self.coordinators) // 2 + 1
        self.heard: dict[str, PeerStatus] = {}
        self.reachable: dict[str, PeerStatus] = {}  # Those of `heard` who hear this one too.
        self.stranger: PeerStatus | None = None  # One that was given another list of coordinators.
        # Those without a seat that know this set, hear this one, and have logs of this history.
        self.spares: set[str] = set()
        self.gone_on: set[str] = set()  # Those of `others` that are in a later epoch.
        self._callers: dict[str, int] = {}  # The silence of each that knows the job by any set.
        # The ticks of silence, its own or a peer's, that a large message may yet account for.
        self.slack = 0
        self._silence: dict[str, int] = {}

    def among(self, seats: Seats) -> "Peers":
        """Nobody is heard in a new set until it has entered that too. All are told of it."""
        peers = Peers(self.me, seats)
        peers.slack, peers._callers = self.slack, dict.fromkeys(self.audience, 0)
        return peers

    @property
    def audience(self) -> list[str]:
        """Who gets each status. The first list does, so that it cannot begin the job again."""
        everyone = dict.fromkeys([*self.others, *self.seats.first, *self._callers])
        return [address for address in everyone if address != self.me]

    @property
    def hears(self) -> tuple[str, ...]:
        if self.is_seated:
            return tuple(self.heard)
        return tuple(each for each in self.coordinators if each in self._callers)

    def note_call(self, status: PeerStatus) -> None:
        self.gone_on.discard(status.sender)
        if status.sender in self.others and status.seats.epoch > self.seats.epoch:
            self.gone_on.add(status.sender)
        if status.seats.is_related(self.seats):
            self._callers[status.sender] = 0

    def hear(self, status: PeerStatus) -> None:
        if not status.seats.is_related(self.seats):
            self.stranger = status
            return
        if self.stranger and self.stranger.sender == status.sender:
            self.stranger = None
        if status.seats != self.seats or not self.is_seated:
            return
        if status.sender not in self.coordinators:
            (self.spares.add if self.me in status.hears else self.spares.discard)(status.sender)
            return
        self.heard[status.sender] = status
        self._silence[status.sender] = 0
        if self.me in status.hears:
            self.reachable[status.sender] = status
        else:
            self.reachable.pop(status.sender, None)

    def expect(self, size: int) -> bool:
        """Makes time for a message of this many bytes. Returns whether the peers must hear."""
        before, self.slack = self.slack, max(self.slack, min(size // _BYTES_IN_A_TICK, _MOST_SLACK))
        return self.slack > before

    def hear_refusal(self, refusal: Refuse) -> None:
        status = self.heard.get(refusal.sender)
        if status and (status.boot != refusal.boot or status.promised < refusal.promised):
            self.forget(refusal.sender)  # Its next status will say what has changed.

    def forget(self, address: str) -> None:
        self.spares.discard(address)
        self.gone_on.discard(address)
        self.heard.pop(address, None)
        self.reachable.pop(address, None)

    def tick(self) -> None:
        self.slack = max(self.slack - 1, 0)
        self._callers = {x: n + 1 for x, n in self._callers.items() if n < SILENCE_TICKS}
        self.spares &= self._callers.keys()
        for address, status in list(self.heard.items()):
            self._silence[address] += 1
            if self._silence[address] > SILENCE_TICKS + max(self.slack, status.slack):
                self.forget(address)

    def leader(self) -> str | None:
        """The reachable peer that leads or campaigns, in the highest term."""
        claims = [(s.promised, s.sender) for s in self.reachable.values() if s.leader == s.sender]
        return max(claims)[1] if claims else None

    def free(self) -> list[PeerStatus]:
        """The reachable peers that hear no other leader."""
        return [s for s in self.reachable.values() if s.leader in (None, self.me)]

    def can_elect(self, these: Collection[Elector]) -> bool:
        """Rule 3: a majority of voters, or everyone."""
        is_enough = len(these) == len(self.coordinators) or count_votes(these) >= self.majority
        return is_enough and self.is_seated

    def obstacle(self, own: PeerStatus) -> str:
        """Why there is no leader, in words for the operator."""
        if not self.is_seated:
            return f"it has no seat, and the job's coordinators are {','.join(self.coordinators)}"
        if self.stranger:
            return (
                f"{self.stranger.sender} was started with the coordinators "
                f"{','.join(self.stranger.seats.lists[0])} and {self.me} with "
                f"{','.join(self.coordinators)}; give them all the same list"
            )
        present = [own, *self.reachable.values()]
        if self.can_elect(present):
            return "an election is under way"
        missing = ", ".join(address for address in self.others if address not in self.reachable)
        if (votes := count_votes(present)) == len(present):
            return (
                f"no leader can be elected without {self.majority} of the "
                f"{len(self.coordinators)} coordinators; cannot reach {missing}"
            )
        return (
            f"no leader can be elected without {self.majority} voters or all "
            f"{len(self.coordinators)} coordinators, and {votes} of those in reach can vote "
            f"(after a first start, a reboot or a changed disk, none can until it has caught up); "
            f"start {missing}, with an empty folder if its own is lost"
        )
