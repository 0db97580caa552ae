"""The two sides of a term that has been won (rules 5 and 6 of docs/ledger.md).

The leader sends each entry once, while its own disk is still syncing it. It keeps no queue and
resends nothing: a follower that sees a gap pulls what it lacks, at its own pace.
"""

from samestep.core.seats import Seats
from samestep.protocol.consensus.log import BLOCK_ENTRIES, Log, LogCopy, fill_block
from samestep.protocol.consensus.messages import Append, Ballot, Block, Outline, Send, Stored
from samestep.protocol.consensus.peers import Peers


class LogLeader:
    def __init__(
        self,
        log: Log,
        peers: Peers,
        ballot: Ballot,
        adopted: Outline,
        send: Send,
        proposal: Seats | None,
    ) -> None:
        self.ballot, self.proposal = ballot, proposal
        self.reported: int | None = None  # None until the opening is reported.
        self._log, self._peers, self._send = log, peers, send
        self._stored: dict[str, int] = {}
        self._probe = 0
        self._echoed: dict[str, int] = {}
        openings = (*adopted.openings, (ballot.term, adopted.length))
        log.serve(ballot)
        log.store(Outline(openings, adopted.length, proposal))
        self.tick()

    def append(self, payloads: list[bytes]) -> None:
        log, done = self._log, 0
        while done < len(payloads):
            taken = fill_block(payloads[done : done + BLOCK_ENTRIES])
            block = Block(self.ballot.term, log.outline.length, taken)
            self._broadcast(block)  # The followers have further to go, so they start first.
            log.store(Outline(log.outline.openings, block.stop), block)
            done += len(taken)

    def probe(self) -> int:
        """Ask the followers afresh. `is_confirmed` takes the number that this returns."""
        self._probe += 1
        self.tick()
        return self._probe

    def is_confirmed(self, probe: int) -> bool:
        echoes = sum(echoed >= probe for echoed in self._echoed.values())
        return self.reported is not None and 1 + echoes >= self._peers.majority

    def acknowledge(self, stored: Stored) -> None:
        if stored.ballot == self.ballot:
            self._echoed[stored.sender] = max(stored.probe, self._echoed.get(stored.sender, 0))
            self._count(stored.sender, stored.length)

    def synced(self) -> None:
        durable = self._log.durable.outline
        if durable.term == self.ballot.term:
            self._count(self._peers.me, durable.length)

    def tick(self) -> None:
        self._broadcast(Block(self.ballot.term, self._log.outline.length, []))

    def supporters(self) -> int:
        """How many coordinators could acknowledge an entry now, this one included."""
        return 1 + sum(
            status.boot in self.ballot.roster and status.promised <= self.ballot.term
            for status in self._peers.reachable.values()
        )

    def _count(self, address: str, length: int) -> None:
        """Rule 6: only acknowledgements in this term count. Rule 10: not that of one who leaves."""
        self._stored[address] = max(length, self._stored.get(address, 0))
        lengths = [
            length
            for each, length in self._stored.items()
            if not self.proposal or each in self.proposal.addresses
        ]
        if len(lengths) >= self._peers.majority:
            self.reported = sorted(lengths)[-self._peers.majority]

    def _broadcast(self, block: Block) -> None:
        me, reported = self._peers.me, self.reported or 0
        for address in self._peers.reachable:  # Nothing piles up for a peer that is paused.
            outline = None if address in self._stored else self._log.outline
            self._send(address, Append(me, self.ballot, block, reported, self._probe, outline))


class LogFollower:
    """Exists only while its ballot lists this boot and no higher term is promised."""

    def __init__(self, log: Log, me: str, ballot: Ballot, outline: Outline, send: Send) -> None:
        self.ballot = ballot
        self._log, self._me, self._send = log, me, send
        self._copy = LogCopy(log, outline, me, ballot.leader, send)
        self._opening = outline.openings[-1][1]
        self._leader_reported = 0
        self._probe = 0
        log.serve(ballot)

    @property
    def reported(self) -> int | None:
        """None until this log is the leader's."""
        outline = self._log.outline
        if outline.term != self.ballot.term:
            return None
        return min(self._leader_reported, outline.length)

    def append(self, append: Append) -> None:
        self._probe = max(self._probe, append.probe)
        self._leader_reported = max(self._leader_reported, append.reported)
        self.take(append.block)
        if not append.block.payloads:
            self._acknowledge()  # In case the last one was lost, or this is a probe.

    def take(self, block: Block) -> None:
        log, copy = self._log, self._copy
        if block.term == self.ballot.term and block.stop > copy.target.length:
            copy.target = Outline(copy.target.openings, block.stop)
        part = copy.take(block)
        if copy.held < self._opening:
            if part:
                log.stage(copy.target, part)
        elif part or log.outline.term != self.ballot.term:
            log.store(Outline(copy.target.openings, copy.held, copy.target.proposal), part)
        copy.pull()

    def synced(self) -> None:
        self._acknowledge()
        self._copy.pull()

    def tick(self) -> None:
        self._copy.tick()

    def _acknowledge(self) -> None:
        durable = self._log.durable.outline
        if durable.term == self.ballot.term:
            stored = Stored(self._me, self.ballot, durable.length, self._probe)
            self._send(self.ballot.leader, stored)
