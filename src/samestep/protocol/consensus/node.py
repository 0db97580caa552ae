"""One coordinator's part in the ledger. Its listener hears reported entries only, in order.

An entry is reported once a majority has it. The numbered rules are those of docs/ledger.md.

A leader must win a new term whenever a peer restarts (rule 2). If it continues its own log, the
listener is not told: appends wait for a moment and the job carries on. So it is when a seat changes
hands: one term's opening proposes the new set, and that set elects the next.
"""

from collections import deque
from collections.abc import Callable, Collection, Sequence
from random import Random
from typing import NamedTuple, Protocol

from samestep.core.seats import Holding, Seats
from samestep.protocol.consensus.election import Candidate, lack_entries, promise_of
from samestep.protocol.consensus.heritage import count_votes, is_minority, may_be_late, shortfall
from samestep.protocol.consensus.lineage import Lineage
from samestep.protocol.consensus.log import Log, LogDisk, Write
from samestep.protocol.consensus.messages import (
    Append,
    Ballot,
    Confirm,
    Confirmed,
    Fetch,
    Fetched,
    Heritage,
    Message,
    Outline,
    PeerStatus,
    Prepare,
    Promise,
    Refuse,
    Stored,
)
from samestep.protocol.consensus.peers import SILENCE_TICKS, Peers
from samestep.protocol.consensus.replication import LogFollower, LogLeader

TICK_S = 0.05
_HUNG_DISK_TICKS = 200


class Lead(NamedTuple):
    """What a follower knows of the leader."""

    address: str
    is_heard: bool  # Otherwise a peer has told of it, and this ledger may be behind.
    lacks_machines: bool  # The job cannot go on with the agents that the leader hears.


class Listener(Protocol):
    def learned(self, index: int, payload: bytes) -> None:
        """The next reported entry. Indexes run from 0, without gaps, after every start."""

    def lead(self, term: int) -> None:
        """This coordinator leads, and has learned every entry of earlier leaders."""

    def follow(self) -> None:
        """It leads no longer. Entries that it had appended may be learned yet, or never."""

    def seated(self, seats: Seats) -> None:
        """A later set of coordinators is in force. Some may have been passed over."""


class Host(Protocol):
    def send(self, address: str, message: Message) -> None: ...

    def soon(self, callback: Callable[[], None]) -> None:
        """Call back once other events have had their turn."""


class Node:
    """The host calls `receive`, `synced` and `peer_closed`, and `tick` every `TICK_S`."""

    def __init__(
        self,
        *,
        me: str,
        coordinators: Collection[str],
        found: Write,
        ledger_id: int,
        disk: LogDisk,
        host: Host,
        listener: Listener,
        random: Random,
        settled: Sequence[int],
        learned: int = 0,
        heritage: Heritage | None = None,
        seats: Seats | None = None,
    ) -> None:
        """`settled` has the digests of the first 0, 1, 2, ... entries that rule 8 is to compare.

        It starts among `seats`, or else those that it has `found`, or else its `coordinators`.
        """
        seats = seats or found.seats or Seats.of(coordinators)
        self._list = tuple(sorted(coordinators))
        self.lineage = Lineage(me, settled)
        self.log = Log(disk, found, seats, ledger_id)
        self.peers = Peers(me, seats)
        self.boot = random.getrandbits(63)
        self.role: Candidate | LogLeader | LogFollower | None = None
        self.learned = learned
        self.leading = False  # As far as the listener knows.
        self.lacks_machines = False  # The listener sets this, for the followers to know.
        self.is_reluctant = False  # And this, to let all others stand for election first.
        self._me, self._host, self._listener, self._random = me, host, listener, random
        self.heritage = heritage  # Only until the present coordinators have had a leader.
        self.had_minority = False  # Whether it stood without most of the job's last ledgers.
        self._reported = self._echo = 0
        self._promise: Promise | None = None
        self._held_back: list[bytes] = []
        self._wish: tuple[str, str] | None = None  # Who is to leave, and who to come.
        self._confirming: deque[tuple[int, Callable[[], None]]] = deque()
        self._announced: object = None
        self._delivering = False
        self._backoff_ticks = 0
        self._deferred_ticks = 0
        self._disk_wait_ticks = 0
        self._disk_trouble: str | None = None

    # What the listener may ask.

    def append(self, payloads: list[bytes]) -> None:
        if not self.leading:
            raise RuntimeError(f"{self._me} was asked to append, but does not lead")
        self.expect(sum(map(len, payloads)))
        if isinstance(self.role, LogLeader) and not self.role.proposal:
            self.role.append(payloads)
        else:
            self._held_back += payloads

    def confirm(self, callback: Callable[[], None]) -> None:
        """Call back once a majority has confirmed the lead anew; never, if it is lost first."""
        if self.leading:
            probe = self.role.probe() if isinstance(self.role, LogLeader) else 0
            self._confirming.append((probe, callback))
            self._host.soon(self._deliver)

    def challenge(self) -> None:
        """Start an election against a leader that is alive but of no use. Any election is safe."""
        present = [self._status(None), *self.peers.reachable.values()]
        if self.lead and self.peers.can_elect(present) and not self._disk_trouble:
            self._campaign()
            self._announce()

    def replace(self, old: str, new: str) -> str:
        """Begins to give one's seat to the other, or returns why not yet. It may lapse."""
        peers, role = self.peers, self.role
        assert old in peers.coordinators and new not in peers.coordinators
        if not (self.leading and isinstance(role, LogLeader) and role.reported is not None):
            return self.waiting_for or "an election is under way"
        if new not in peers.spares:
            silent = f"no spare coordinator calls from {new}, or it cannot be reached there"
            return self.lineage.conflict or silent
        if len(self.voters - {old}) < peers.majority:
            lacking = ", ".join(sorted(set(peers.coordinators) - self.voters - {old}))
            return f"the seat is empty until {new} has caught up, and {lacking} cannot vote now"
        self._wish = old, new
        self._campaign()
        self._announce()
        return ""

    @property
    def voters(self) -> set[str]:
        """For a leader, itself and the peers in reach that have its term's opening."""
        term = self.log.outline.term
        found = self.peers.reachable.values()
        return {self._me, *(x.sender for x in found if x.voter and x.position.term == term)}

    def outbid(self, term: int) -> None:
        """Give up the lead, and let no later leader have a term as low as this one."""
        self._resign()
        self.log.promise(max(term, self.log.promised))

    def repeat_status(self) -> None:
        """Tell the peers that this coordinator lives. It changes nothing, so any time will do."""
        if not self._disk_trouble:
            self._announced = None
            self._announce()

    def expect(self, size: int) -> None:
        """A message of this size holds up its link, and then whoever handles it. That is no death.

        A step's list of keys may take tens of megabytes.
        """
        if self.peers.expect(size):
            self.repeat_status()

    def read_range(self, start: int, stop: int) -> list[tuple[int, bytes]]:
        """The learned entries of a range."""
        entries: list[tuple[int, bytes]] = []
        start, stop = max(start, 0), min(stop, self.learned, self._reported)
        while start < stop:
            block = self.log.read(start, stop)
            entries += enumerate(block.payloads, start)
            start = block.stop
        return entries

    @property
    def lead(self) -> Lead | None:
        """None if this coordinator leads or campaigns, or no peer knows of another that does."""
        if self._stands:
            return None
        reachable, leader = self.peers.reachable, self.peers.leader()
        for status in [reachable[leader]] if leader else reachable.values():
            if status.leader and status.leader != self._me:
                return Lead(status.leader, bool(leader), status.lacks_machines)
        return None

    @property
    def _stands(self) -> bool:
        return self.leading or isinstance(self.role, LogLeader | Candidate)

    @property
    def waiting_for(self) -> str | None:
        """Why this coordinator cannot vote, or has no leader."""
        if self._disk_trouble:
            return self._disk_trouble
        if isinstance(self.role, LogLeader) and self.role.proposal:
            staying = set(self.role.proposal.addresses) & set(self.peers.coordinators)
            lacking = ", ".join(sorted(staying - self.voters))
            return f"a change of coordinators has begun, and cannot end without {lacking}"
        leader = self.peers.leader()
        if self.leading or isinstance(self.role, LogLeader) or (leader and self.log.voter):
            return None
        if leader:
            return f"cannot vote until it has copied the ledger from {leader}"
        return self.refusal or self.peers.obstacle(self._status(None))

    @property
    def refusal(self) -> str | None:
        """Why the ledgers in reach may not elect together. No wait mends that."""
        return self.lineage.conflict or self._shortfall()

    # Events.

    def receive(self, message: Message) -> None:
        if self._disk_trouble:
            return
        if isinstance(message, PeerStatus):
            self._echo = max(self._echo, message.promised)
            if message.sender in self.peers.others and may_be_late(message, self.log.lists):
                return
            self.lineage.hear(message)
            self.peers.note_call(message)
        if not self.lineage.admits(message.sender):
            self.peers.forget(message.sender)
            self._announce()  # The peer may be waiting for a digest.
            return
        role = self.role
        match message:
            case Append():
                self._on_append(message)
            case Stored() if isinstance(role, LogLeader):
                role.acknowledge(message)
            case PeerStatus():
                if self._is_news(message):
                    self._enter(message.seats)
                self.peers.hear(message)
                self._review()
            case Prepare():
                self._on_prepare(message.ballot)
            case Confirm() if self._admit(message.ballot):
                self._host.send(message.sender, Confirmed(self._me, message.ballot))
            case Refuse() if isinstance(role, Candidate) and role.ballot == message.ballot:
                self.peers.hear_refusal(message)
                self._start_over()
            case Fetch():
                self._on_fetch(message)
            case Fetched() if isinstance(role, LogFollower):
                role.take(message.block)
            case Promise() | Confirmed() | Fetched() if isinstance(role, Candidate):
                role.receive(message)
                self._become_leader()
        self._deliver()

    def synced(self, count: int) -> None:
        """The oldest `count` unsynced writes are durable, and the rollback guard has noted them."""
        promised_before = self.log.durable.promised
        self.log.synced(count)
        self._disk_wait_ticks, self._disk_trouble = 0, None
        if self.log.durable.promised != promised_before:
            self._send_promise()
        if self.role:
            self.role.synced()
            self._become_leader()
        self._deliver()

    def disk_stuck(self, reason: str) -> None:
        """Fall silent until a write succeeds, so that the others go on without this one."""
        self._disk_trouble = reason
        self._resign()

    def peer_closed(self, address: str) -> None:
        self.lineage.forget(address)
        self.peers.forget(address)
        self._review()

    def close(self) -> None:
        if isinstance(self.role, LogLeader):
            self.role.tick()  # The followers have yet to hear that the last entry is reported.

    def tick(self) -> None:
        self.lineage.tick()
        self.peers.tick()
        self._disk_wait_ticks += bool(self.log.unsynced)
        if self._disk_wait_ticks > _HUNG_DISK_TICKS and not self._disk_trouble:
            self.disk_stuck(f"its disk has synced nothing for {_HUNG_DISK_TICKS * TICK_S:.0f} s")
        self._backoff_ticks = max(0, self._backoff_ticks - 1)
        self._deferred_ticks += 1
        self._announced = None
        self._review()
        if isinstance(self.role, LogLeader) or (self.role and not self.peers.slack):
            self.role.tick()  # The others would ask again for a block that is on its way.

    # Answering other coordinators.

    def _admit(self, ballot: Ballot) -> bool:
        """Rules 2 and 5: refuse a roster that lacks this boot, and a term below the promise."""
        if self.boot in ballot.roster and ballot.term >= self.log.promised:
            return True
        self._refuse(ballot)
        return False

    def _refuse(self, ballot: Ballot) -> None:
        self._host.send(ballot.leader, Refuse(self._me, ballot, self.boot, self.log.promised))

    def _on_prepare(self, ballot: Ballot) -> None:
        if not self._admit(ballot):
            return
        if ballot.term > self.log.promised:
            self._resign()
            self.log.promise(ballot.term, ballot.ledger_ids)
            self._promise = promise_of(self._me, ballot, self.log, self.lineage)
        elif self._promise and self._promise.ballot == ballot:
            self._send_promise()
        else:
            self._refuse(ballot)  # Rule 3: this term is promised to another.

    def _send_promise(self) -> None:
        if self._promise and self._promise.ballot.term == self.log.durable.promised:
            self._host.send(self._promise.ballot.leader, self._promise)

    def _on_append(self, append: Append) -> None:
        ballot, role = append.ballot, self.role
        if not self._admit(ballot):
            return
        if not isinstance(role, LogFollower) or role.ballot.term < ballot.term:
            outline = append.outline or self.log.outline  # Left out once this log is the leader's.
            if outline.term != ballot.term:
                return
            self._resign()
            role = self.role = LogFollower(self.log, self._me, ballot, outline, self._host.send)
        if role.ballot == ballot:
            role.append(append)

    def _on_fetch(self, fetch: Fetch) -> None:
        outline = self.log.outline
        if fetch.start < outline.length and outline.term_at(fetch.start)[0] == fetch.term:
            block = self.log.read(fetch.start, outline.length)
            self.expect(sum(map(len, block.payloads)))
            self._host.send(fetch.sender, Fetched(self._me, block))

    # Changing seats.

    @property
    def holding(self) -> Holding:
        """Until it has had a leader, it counts as a launcher does that reads its disk."""
        by_disk = max(self.log.outline.length - 1, self.learned)
        return Holding(self.log.seats, min(self.lineage.length, by_disk))

    def _is_news(self, status: PeerStatus) -> bool:
        """Rules 11 and 12: whether to enter a peer's set."""
        seats, own, stored = status.seats, self.peers.seats, self.log.seats
        if seats == own:
            return False
        is_past = bool(seats.number) and self.lineage.length > seats.first_length
        is_past &= not (stored and stored.number and self.holding.leads_to(seats))
        if seats.epoch > own.epoch:
            is_serving = bool(own.number and (self.log.voter or self.learned))
            is_serving &= len(self.peers.gone_on) < self.peers.majority
            return self._list in seats.lists and not (is_serving or is_past)
        if seats.epoch == own.epoch:
            is_other = is_past or (self.log.voter and seats.first != own.first)
            return seats.succeeds(own) and bool(own.number or not is_other)
        # An epoch that has had no leader yields to the set that it was to replace, if that goes on.
        goes_on = seats == stored and bool(seats.number and status.voter and status.leader)
        return self._list in seats.lists and (
            goes_on or bool(stored and self.holding.leads_to(seats))
        )

    def _enter(self, seats: Seats) -> None:
        """Rule 11. With a new boot id, it is in no roster of an earlier set."""
        was_reporting = isinstance(self.role, LogLeader) and self.role.proposal == seats
        self.log.enter(seats, keeps_vote=seats.keeps_seat(self._me, self.peers.seats))
        self.boot = self._random.getrandbits(63)
        self.peers = self.peers.among(seats)
        self.role = self._promise = self._announced = None
        self._deferred_ticks = 0
        if not (was_reporting and self.peers.is_seated):
            self._resign()
        self._listener.seated(seats)
        self._announce()

    # Choosing a role.

    def _review(self) -> None:
        if self._disk_trouble:
            return
        role = self.role
        if isinstance(role, LogLeader):
            rival = self.peers.leader()
            if rival and self.peers.reachable[rival].promised > role.ballot.term:
                self._resign()  # Otherwise this leader would win the race against every challenge.
            elif role.supporters() <= len(self.peers.reachable) and self._could_win():
                # A new term takes in a peer that has restarted, or one that has promised a higher
                # term.
                self._campaign()
            elif role.supporters() < self.peers.majority:
                self._resign()
        elif isinstance(role, Candidate):
            if role.is_hopeless(self._status(None)):
                self._start_over()
        elif self.leading:  # It has made a new set, whose members have yet to answer.
            if self._could_win():
                self._campaign()
            elif self._deferred_ticks > SILENCE_TICKS:
                self._resign()
        elif self.peers.leader() or not self._could_win():
            self._deferred_ticks = 0
        elif not self._backoff_ticks and self._deferred_ticks >= self._rank() * SILENCE_TICKS:
            self._campaign()
        self._announce()

    def _could_win(self) -> bool:
        free = [self._status(None), *self.peers.free()]
        return self.peers.can_elect(free) and not (self._shortfall() or self._lacks_entries())

    def _lacks_entries(self) -> bool:
        others = (status.position.length for status in self.peers.free())
        return lack_entries([self.log.outline.length, *others], self.peers, self.lineage)

    def _shortfall(self) -> str | None:
        return shortfall(everyone) if (everyone := self._starting_anew()) else None

    def _starting_anew(self) -> list[PeerStatus]:
        """Every coordinator's status, if all are there and they have no majority of voters."""
        peers, present = self.peers, [self._status(None), *self.peers.reachable.values()]
        is_everyone = peers.is_seated and len(present) == len(peers.coordinators)
        return present if is_everyone and count_votes(present) < peers.majority else []

    def _rank(self) -> int:
        """How many peers should stand first. A longer log has less to copy, and ties go by name."""
        position = self.log.outline.position
        before = sum((s.position, self._me) > (position, s.sender) for s in self.peers.free())
        return before + self.is_reluctant * len(self.peers.coordinators)

    def _campaign(self) -> None:
        if everyone := self._starting_anew():
            self.had_minority = is_minority(everyone)
        self.role = Candidate(self.log, self.peers, self.lineage, self.boot, self._host.send)

    def _start_over(self) -> None:
        if self.leading and self._could_win():
            self._campaign()
        else:
            self._resign()
            self._backoff_ticks = self._random.randint(1, 4)
        self._announce()

    def _become_leader(self) -> None:
        candidate = self.role
        if not isinstance(candidate, Candidate) or (adopted := candidate.adopted) is None:
            return
        if adopted != self.log.outline:
            self._resign()  # Another has led in between, and the listener must learn of it.
        ballot, proposal = candidate.ballot, self._proposal(adopted)
        self.role = LogLeader(self.log, self.peers, ballot, adopted, self._host.send, proposal)
        # Any acknowledgement in this term is newer than the questions asked before it.
        self._confirming = deque((0, callback) for _, callback in self._confirming)
        if not proposal:
            held_back, self._held_back = self._held_back, []
            self.role.append(held_back)

    def _proposal(self, adopted: Outline) -> Seats | None:
        """Rule 10: an earlier leader's change may be in force, so it is proposed again."""
        seats, wish, self._wish = self.peers.seats, self._wish, None
        if adopted.proposal and adopted.proposal.is_next_after(seats):
            return adopted.proposal
        if wish is None:
            return None
        return seats.replacing(*wish, line=self._random.getrandbits(63), length=adopted.length)

    def _resign(self) -> None:
        self.role = self._wish = None
        self._deferred_ticks = 0
        self._held_back = []
        self._confirming.clear()
        if self.leading:
            self.leading = self.had_minority = False
            self._listener.follow()

    def _announce(self) -> None:
        """Send a status if its news could start or stop an election, and once a tick."""
        peers = self.peers
        leader = self._me if self._stands else peers.leader()
        news = (leader, tuple(peers.heard), self.lineage.claim)
        if news != self._announced:
            self._announced, status = news, self._status(leader)
            for address in peers.audience:
                self._host.send(address, status)

    def _status(self, leader: str | None) -> PeerStatus:
        log, peers = self.log, self.peers
        state = (self.boot, log.promised, log.voter, log.outline.position)
        news = (leader, peers.hears, self.lineage.claim)
        its = peers.reachable.get(leader or "")
        lacks = its.lacks_machines if its else self.leading and self.lacks_machines
        ledgers = self.heritage, self.lineage.most_settled(peers.others), log.lists
        facts = *state, *news, lacks, peers.slack, *ledgers
        return PeerStatus(self._me, peers.seats, *facts, ledger_id=log.ledger_id, echo=self._echo)

    # Telling the listener.

    def _deliver(self) -> None:
        """Pass on one block of what is reported. The rest of a backlog waits its turn."""
        role = self.role
        if isinstance(role, LogLeader | LogFollower):
            self._reported = max(self._reported, role.reported or 0)
            self.heritage = self.heritage if role.reported is None else None
        if isinstance(role, LogLeader) and role.proposal and role.reported is not None:
            self._enter(role.proposal)
            role = None
        if self._delivering:
            return
        if self.learned < self._reported:
            for payload in self.log.read(self.learned, self._reported).payloads:
                self.lineage.learn(self.learned, payload)
                self.learned += 1
                self._listener.learned(self.learned - 1, payload)
        if self.learned < self._reported:
            self._delivering = True
            self._host.soon(self._deliver_more)
        elif isinstance(role, LogLeader) and role.reported is not None:
            if not self.leading:
                self.leading = True
                self._listener.lead(role.ballot.term)
            while self._confirming and role.is_confirmed(self._confirming[0][0]):
                self._confirming.popleft()[1]()

    def _deliver_more(self) -> None:
        self._delivering = False
        self._deliver()
