"""Rule 8: coordinators hear each other only once their logs are shown to be of one history.

Terms order the logs of one set of coordinators. They say nothing of a log that another set wrote,
as after a move through the shared folder, a fork, or the loss of a majority. So entries are
compared, by their digests.

An entry is *settled* if it is known to be committed. Those that were learned are. So are all but
the last that a disk holds, since a job's leader appends an entry only when it has learned the one
before. Two logs are of one history if the settled entries of one begin those of the other.
"""

from array import array
from collections.abc import Iterable, Sequence
from itertools import accumulate

from xxhash import xxh3_64_intdigest

from samestep.protocol.consensus.messages import Claim, Ending, PeerStatus, Position
from samestep.protocol.consensus.peers import SILENCE_TICKS


def extended(digest: int, payload: bytes) -> int:
    """The digest of a history, from that of all but its last entry. An empty one has 0."""
    return xxh3_64_intdigest(payload, digest)


def digests_of(payloads: Iterable[bytes]) -> "array[int]":
    """The digests of the first 0, 1, 2, ... entries."""
    return array("Q", accumulate(payloads, extended, initial=0))


def settled_digests(payloads: Iterable[bytes]) -> "array[int]":
    """Those of a stored log, as far as its entries are settled."""
    digests = digests_of(payloads)
    return digests[:-1] or digests


def most_advanced(logs: Sequence[tuple[Position, Ending]]) -> int:
    """Which log to go on from: of those with every settled entry, that of the highest position.

    Among the logs of one set of coordinators, the highest position has them anyway.
    """
    most = max((ending for _, ending in logs), key=lambda ending: ending.settled)
    whole = [
        at
        for at, (position, ending) in enumerate(logs)
        if position.length > most.settled
        or (position.length == most.settled and ending.digest in (None, most.settled_digest))
    ]
    return max(whole, key=lambda at: logs[at][0])


class Lineage:
    """Each coordinator claims a count of entries, and shows its digest at each count that is asked.

    A claim is renewed only when a new peer appears, so that comparisons end while logs grow.
    """

    def __init__(self, me: str, settled: Sequence[int]) -> None:
        self.digests = array("Q", settled)
        self._me, self._claimed = me, self.length
        self._boots: dict[str, int] = {}
        self._claims: dict[str, Claim] = {}
        self._silence: dict[str, int] = {}
        self._admitted: set[str] = set()
        # The peers that are refused, each with a coordinator whose log differs from its own.
        self._strangers: dict[str, str] = {}

    @property
    def length(self) -> int:
        return len(self.digests) - 1

    @property
    def claim(self) -> Claim:
        asks = {self._claimed, *(claim.length for claim in self._claims.values())}
        asked = asks.union(*(claim.asks for claim in self._claims.values()))
        shown = {count: self.digests[count] for count in sorted(asked) if count <= self.length}
        return Claim(self._claimed, shown, tuple(sorted(asks)))

    @property
    def conflict(self) -> str | None:
        for stranger, other in self._strangers.items():
            return diverged(stranger, other)
        return None

    def most_settled(self, peers: Iterable[str]) -> int:
        """The longest claim of these, but for those that are known to have another history."""
        heard = (x for x in peers if x in self._claims and x not in self._strangers)
        return max((self._claims[each].length for each in heard), default=0)

    def admits(self, peer: str) -> bool:
        return peer in self._admitted

    def learn(self, index: int, payload: bytes) -> None:
        digest = extended(self.digests[index], payload)
        if index >= self.length or self.digests[index + 1] != digest:
            self.digests[index + 1 :] = array("Q", [digest])
            self._claimed = min(self._claimed, self.length)

    def hear(self, status: PeerStatus) -> None:
        """A short log agrees with many, and must not join them. So a peer is compared with all."""
        peer, claim = status.sender, status.claim
        if self._boots.get(peer) != status.boot:
            self.forget(peer)
            self._boots[peer], self._claimed = status.boot, self.length
        self._claims[peer], self._silence[peer] = claim, 0
        verdicts = {self._me: _agree(self.claim, claim)}
        for other in sorted(self._admitted - {peer}):
            if min(claim.length, self._claims[other].length) > self._claimed:
                verdicts[other] = _agree(self._claims[other], claim)
        self._strangers.pop(peer, None)
        if differing := [who for who, verdict in verdicts.items() if verdict is False]:
            self._admitted.discard(peer)
            self._strangers[peer] = differing[0]
        elif all(verdicts.values()):
            self._admitted.add(peer)

    def forget(self, peer: str) -> None:
        self._admitted.discard(peer)
        for known in self._claims, self._silence, self._strangers:
            known.pop(peer, None)

    def tick(self) -> None:
        for peer in list(self._silence):
            self._silence[peer] += 1
            if self._silence[peer] > SILENCE_TICKS:
                self.forget(peer)


def diverged(first: object, second: object) -> str:
    return (
        f"{first} and {second} have diverged: they hold the ledgers of different jobs, or of a job "
        "that also ran elsewhere. Neither was changed. Give the one that is not to go on an empty "
        "folder"
    )


def _agree(first: Claim, second: Claim) -> bool | None:
    """None until both have shown their digests at the shorter claim."""
    count = min(first.length, second.length)
    ours, theirs = first.digests.get(count), second.digests.get(count)
    return None if ours is None or theirs is None else ours == theirs
