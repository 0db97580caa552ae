"""One attempt to win a term (rules 2 to 4). A winner holds every entry that was ever reported.

The rules are those of docs/ledger.md. The candidate promises to itself, gathers promises, has the
whole set confirm them, and copies the set's most advanced log. Each stage repeats its requests on
every tick.
"""

from collections.abc import Iterable

from samestep.protocol.consensus.lineage import Lineage, extended, most_advanced
from samestep.protocol.consensus.log import Log, LogCopy
from samestep.protocol.consensus.messages import (
    Ballot,
    Confirm,
    Confirmed,
    Elector,
    Ending,
    Fetched,
    Message,
    Outline,
    PeerStatus,
    Prepare,
    Promise,
    Send,
)
from samestep.protocol.consensus.peers import Peers


def promise_of(me: str, ballot: Ballot, log: Log, lineage: Lineage) -> Promise:
    length = log.outline.length
    settled = min(lineage.length, length)
    digest = lineage.digests[settled]
    whole = digest if settled == length else None
    if settled == length - 1:
        whole = extended(digest, log.read(settled, length).payloads[0])
    ending = Ending(settled, digest, whole)
    return Promise(me, ballot, log.voter, log.outline, ending, log.lists, log.ledger_id)


def lack_entries(lengths: Iterable[int], peers: Peers, lineage: Lineage) -> bool:
    """Rule 13: whether a ledger at a seat's address has settled more than logs of these lengths.

    A majority of voters has every commit, unless that ledger has gone on among others.
    """
    told = (status.most_settled for status in peers.reachable.values())
    return max(lengths) < max([lineage.most_settled(peers.others), *told])


class Candidate:
    def __init__(self, log: Log, peers: Peers, lineage: Lineage, boot: int, send: Send) -> None:
        polled = peers.heard.values()
        term = 1 + max([log.promised, *(status.promised for status in polled)])
        ids = {status.sender: status.ledger_id for status in polled} | {peers.me: log.ledger_id}
        by_seat = tuple(ids.get(address, 0) for address in peers.seats.addresses)
        self.ballot = Ballot(peers.me, term, (boot, *(status.boot for status in polled)), by_seat)
        self._log, self._peers, self._lineage, self._send = log, peers, lineage, send
        self._promises: dict[str, Promise] = {}
        self._unconfirmed: set[str] | None = None  # None until the set is complete.
        self._copy: LogCopy | None = None
        log.promise(term, by_seat)

    @property
    def adopted(self) -> Outline | None:
        """The log to continue, once the term is won and all of that log is on hand."""
        return self._copy.target if self._copy and self._copy.done else None

    def is_hopeless(self, own: PeerStatus) -> bool:
        present: dict[str, Elector] = {
            address: status
            for address, status in self._peers.reachable.items()
            if status.boot in self.ballot.roster and status.promised <= self.ballot.term
        }
        present[self._peers.me] = own
        if self._unconfirmed is not None:
            return not self._promises.keys() <= present.keys()
        # A promise overrules a status, which may be older or newer than it.
        electors = {**present, **self._promises}
        others = (x.position.length for x in self._peers.reachable.values() if x.sender in present)
        is_short = lack_entries([self._log.outline.length, *others], self._peers, self._lineage)
        return is_short or not self._peers.can_elect(electors.values())

    def receive(self, message: Message) -> None:
        match message:
            case Promise(ballot=self.ballot) if self._unconfirmed is None:
                self._count(message)
            case Confirmed(ballot=self.ballot) if self._unconfirmed:
                self._unconfirmed.discard(message.sender)
                self._copy_if_confirmed()
            case Fetched() if self._copy:
                if block := self._copy.take(message.block):
                    self._log.stage(self._copy.target, block)
                self._copy.pull()

    def synced(self) -> None:
        log = self._log
        if self._copy:
            self._copy.pull()
        elif not self._promises and log.durable.promised == self.ballot.term:
            self._count(promise_of(self._peers.me, self.ballot, log, self._lineage))
            self.tick()

    def tick(self) -> None:
        me = self._peers.me
        if self._copy:
            self._copy.tick()
        elif self._unconfirmed is not None:
            for address in sorted(self._unconfirmed):
                self._send(address, Confirm(me, self.ballot))
        elif self._promises:  # Rule 3: its own promise comes first.
            for address, status in self._peers.heard.items():
                if address not in self._promises and status.boot in self.ballot.roster:
                    self._send(address, Prepare(me, self.ballot))
            self._count(self._promises[me])  # A longer ledger that it has waited for may be gone.

    def _count(self, promise: Promise) -> None:
        self._promises[promise.sender] = promise
        lengths = (each.outline.length for each in self._promises.values())
        if lack_entries(lengths, self._peers, self._lineage):
            return
        if self._peers.can_elect(self._promises.values()):
            # Rule 4. A member that has lost its disk since it promised has another boot id.
            self._unconfirmed = self._promises.keys() - {self._peers.me}
            self.tick()
            self._copy_if_confirmed()

    def _copy_if_confirmed(self) -> None:
        if not self._unconfirmed:
            promises = list(self._promises.values())
            best = promises[most_advanced([(p.outline.position, p.ending) for p in promises])]
            self._copy = LogCopy(self._log, best.outline, self._peers.me, best.sender, self._send)
            self._copy.pull()
