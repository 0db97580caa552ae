"""One coordinator's copy of the log. Memory runs ahead of the disk, and replies wait for it.

A row on disk belongs to the log only if the outline says so. A long copy therefore arrives in
small blocks that change nothing, and one last write of the outline adopts them all (rule 5).
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Protocol

from msgspec import Struct

from samestep.core.seats import Seats
from samestep.protocol.consensus.messages import (
    NO_LISTS,
    Ballot,
    Block,
    Fetch,
    Lists,
    Outline,
    Send,
    next_stay,
    with_promise,
)

# A block is read or written in under a millisecond, so commits and heartbeats pass between two.
BLOCK_ENTRIES = 512
BLOCK_BYTES = 256 * 1024
_RECENT_BLOCKS = 8  # Kept after their sync, so that the usual read never goes to the disk.
_COPY_WINDOW = 8  # Unsynced blocks at which a copy waits for the disk.
_REFETCH_TICKS = 4


class Write(Struct, frozen=True):
    """One transaction: the whole state after it, and the rows that it adds."""

    promised: int
    outline: Outline
    voter: bool  # If so, the rollback guard is updated after the sync (rule 7).
    block: Block | None = None
    seats: Seats | None = None  # The last set that was in force, unless it is plain.
    lists: Lists = NO_LISTS


class LogDisk(Protocol):
    def write(self, write: Write) -> None:
        """Start a write. Writes become durable in order, and `Node.synced` hears of it later."""

    def read(self, term: int, start: int, stop: int) -> Iterable[bytes]:
        """The payloads of synced rows."""


def fill_block(payloads: Iterable[bytes]) -> list[bytes]:
    """As many leading payloads as make one block."""
    taken, size = [], 0
    for payload in payloads:
        taken.append(payload)
        size += len(payload)
        if size >= BLOCK_BYTES or len(taken) == BLOCK_ENTRIES:
            break
    return taken


class Log:
    def __init__(self, disk: LogDisk, found: Write, among: Seats, ledger_id: int) -> None:
        self.ledger_id = ledger_id
        self.promised = found.promised
        self.outline = found.outline
        self.voter = found.voter
        self.seats, self._among = found.seats, among
        self.lists = self._lists_once_stored = found.lists
        self.durable = found
        self.unsynced: deque[Write] = deque()
        # How much of which other log is on hand. It lets a copy outlive a change of term.
        self.staged = (Outline(), 0)
        self._disk = disk
        self._recent: deque[Block] = deque()

    def promise(self, term: int, ledger_ids: Sequence[int] = ()) -> None:
        """Rule 9: the disk says in which list, since that may then commit without this ledger."""
        self.promised = term
        self.lists = with_promise(self.lists, self._among.name, term, self._by_seat(ledger_ids))
        self._write(None)

    def serve(self, ballot: Ballot) -> None:
        """Call before this ballot's log is stored."""
        ids = self._by_seat(ballot.ledger_ids)
        self._lists_once_stored = (next_stay(self.lists, self._among.name, ballot.term, ids),)

    def enter(self, seats: Seats, *, keeps_vote: bool) -> None:
        """Rule 11. Each later promise reaches the disk together with these seats.

        But a new epoch may yet be refused, so it is stored only with a leader's log (rule 12).
        """
        self._among, self.voter = seats, self.voter and keeps_vote
        self.seats = seats if seats.number else self.seats
        self._write(None)

    def stage(self, target: Outline, block: Block) -> None:
        """Put down rows of another log, leaving this one as it is."""
        self.staged = (target, block.stop)
        self._write(block)

    def store(self, outline: Outline, block: Block | None = None) -> None:
        """Rule 5: raise the promise, become this log and become a voter, in one transaction."""
        self.promised = outline.term
        self.lists = self._lists_once_stored
        assert self.lists[0].first_term == outline.term
        self.outline = outline
        self.voter, self.seats = True, None if self._among.is_plain else self._among
        self.staged = (outline, 0)
        self._write(block)

    def synced(self, count: int) -> None:
        for _ in range(count):
            self.durable = self.unsynced.popleft()
        while len(self._recent) > len(self.unsynced) + _RECENT_BLOCKS:
            self._recent.popleft()

    def read(self, start: int, stop: int) -> Block:
        """One block from the front of a range that is not empty."""
        term, term_stop = self.outline.term_at(start)
        stop = min(stop, term_stop, start + BLOCK_ENTRIES)
        return Block(term, start, fill_block(self._payloads(term, start, stop)))

    def _by_seat(self, ledger_ids: Sequence[int]) -> dict[str, int]:
        addresses = self._among.addresses
        return dict(zip(addresses, ledger_ids or [0] * len(addresses), strict=True))

    def _payloads(self, term: int, start: int, stop: int) -> Iterator[bytes]:
        while start < stop:
            end = stop
            for block in reversed(self._recent):
                if block.term == term and block.start <= start < block.stop:
                    end = min(stop, block.stop)
                    yield from block.payloads[start - block.start : end - block.start]
                    break
                if block.term == term and start < block.start:
                    end = min(end, block.start)  # The disk may not have that one yet.
            else:
                yield from self._disk.read(term, start, end)
            start = end

    def _write(self, block: Block | None) -> None:
        if block is not None:
            self._recent.append(block)
        write = Write(self.promised, self.outline, self.voter, block, self.seats, self.lists)
        self.unsynced.append(write)
        self._disk.write(write)


class LogCopy:
    """Pulls what this coordinator lacks of another's log, one block at a time."""

    def __init__(self, log: Log, target: Outline, me: str, source: str, send: Send) -> None:
        staged, staged_length = log.staged
        self.target = target
        shared = log.outline.shared_with(target)
        if not log.voter and source != me:
            # Rule 8 has not compared the last entries, and other coordinators may have used a term
            # of the same number.
            shared = max(min(shared, log.outline.length - 1, target.length - 1), 0)
        self.held = max(shared, min(staged_length, staged.shared_with(target)))
        self._log = log
        self._ask: Callable[[int, int], None] = lambda *name: send(source, Fetch(me, *name))
        self._wait_ticks = 0

    @property
    def done(self) -> bool:
        return self.held >= self.target.length

    def take(self, block: Block) -> Block | None:
        """The part of a block that comes next, if any. The caller must write it."""
        if not block.start <= self.held < min(block.stop, self.target.length):
            return None
        term, stop = self.target.term_at(self.held)
        if block.term != term:
            return None
        part = Block(term, self.held, block.payloads[self.held - block.start : stop - block.start])
        self.held = part.stop
        self._wait_ticks = 0
        return part

    def pull(self) -> None:
        if not (self.done or self._wait_ticks or len(self._log.unsynced) >= _COPY_WINDOW):
            self._wait_ticks = _REFETCH_TICKS
            self._ask(self.target.term_at(self.held)[0], self.held)

    def tick(self) -> None:
        self._wait_ticks = max(0, self._wait_ticks - 1)
        self.pull()
