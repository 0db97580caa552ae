"""The consensus node of one coordinator, joined to real sockets, a real disk and a timer.

Everything runs on the event loop but the syncs, which have a thread, so that no heartbeat ever
waits for the disk. A disk that fails is tried again for ever, while the others go on without it.
"""

import logging
import threading
from asyncio import AbstractEventLoop
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from queue import SimpleQueue
from random import SystemRandom
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from samestep.core.errors import DataError, UsageError
from samestep.core.launches import Launch
from samestep.core.seats import Holding, Seats
from samestep.protocol.consensus import TICK_S, Lead, Listener, Message, Node, Write
from samestep.protocol.consensus.messages import Heritage, PeerStatus
from samestep.storage.last_commit import LastCommit
from samestep.storage.ledger import CorruptLedger, Ledger
from samestep.storage.rollback_guard import RollbackGuard
from samestep.system.polling import BusyPoll
from samestep.transport.link import Link
from samestep.transport.tcp import RedialingLink

log = logging.getLogger(__name__)
_RETRY_S = 0.5
_FILLER, _FILL_EVERY_S = bytes(9000), 0.5  # As much as the largest packet of an Ethernet.
_PATIENCE_TICKS = 20  # Every start and failover waits a moment, which is not worth a warning.


class Replica:
    """The listener is first called from the loop, never from this constructor."""

    def __init__(
        self,
        loop: AbstractEventLoop,
        *,
        me: str,
        coordinators: Sequence[str],
        folder: Path,
        secret: bytes,
        listener: Listener,
        heritage: Heritage | None = None,
        seats: Seats | None = None,
        launch: Launch | None = None,
    ) -> None:
        """Only with `seats`, the set that the list stands for, need it have no seat itself."""
        if (me not in coordinators and not seats) or len(set(coordinators)) != len(coordinators):
            raise UsageError(
                f"the coordinators {','.join(coordinators)} must name {me}, and each address once"
            )
        self._loop, self._me, self._folder, self._secret = loop, me, folder, secret
        self._listener, self._hello = listener, (lambda: launch) if launch else None
        self._list, self._closed = coordinators, False
        self._sealed: set[Link] | None = None
        self._heard_at = loop.time()
        self._filled_at: WeakKeyDictionary[Link, float] = WeakKeyDictionary()
        self._waited: tuple[str | None, int] = (None, 0)
        self._busy_poll = BusyPoll(loop)
        self._start(seats or Seats.of(coordinators), learned=[0], heritage=heritage)
        self._peer_links = {address: self._dial(address) for address in self._node.peers.audience}
        self._timer = loop.call_later(0, self._tick)

    def append(self, payloads: list[bytes]) -> None:
        """Only between the listener's `lead` and `follow`. Each is learned later, in order."""
        self._node.append(payloads)

    def read(self, index: int) -> bytes:
        for _, payload in self.read_range(index, index + 1):
            return payload
        raise IndexError(f"{self._me} has not learned entry {index}")

    def read_range(self, start: int, stop: int) -> list[tuple[int, bytes]]:
        """The learned entries from `start` up to, but not including, `stop`."""
        try:
            return self._node.read_range(start, stop)
        except CorruptLedger as error:
            self._loop.call_soon(self._restart, self._node, error)
            raise

    def confirm(self, callback: Callable[[], None]) -> None:
        """Call back once a majority has confirmed the lead anew; never, if it is lost first."""
        self._node.confirm(callback)

    def challenge(self) -> None:
        self._run(self._node.challenge)

    def replace(self, old: str, new: str) -> str:
        """Begins to give one's seat to the other, or returns why not yet."""
        return self._node.replace(old, new)

    @property
    def seats(self) -> Seats:
        return self._node.peers.seats

    @property
    def holding(self) -> Holding:
        return self._node.holding

    @property
    def has_news(self) -> bool:
        """Whether its set is in force, and is more than a caller's list may say."""
        return self.holding.seats == self.seats

    @property
    def voters(self) -> set[str]:
        return self._node.voters

    @property
    def serves(self) -> bool:
        """Whether it has a seat and a vote, in a set that has had a leader since its start."""
        node = self._node
        return node.peers.is_seated and node.log.voter and node.heritage is None

    def waive_heritage(self) -> None:
        """The job may go on from this ledger without most of its fellows (rule 9)."""
        if heritage := self._node.heritage:
            self._node.heritage = replace(heritage, suffices=True)

    def announce(self, *, lacks_machines: bool, is_reluctant: bool) -> None:
        self._node.lacks_machines, self._node.is_reluctant = lacks_machines, is_reluctant

    @property
    def lead(self) -> Lead | None:
        return self._node.lead

    @property
    def had_minority(self) -> bool:
        return self._node.had_minority

    def outbid(self, term: int) -> None:
        self._run(self._node.outbid, term)

    @property
    def learned(self) -> int:
        return self._node.learned

    def digest_of_first(self, count: int) -> int:
        """Of entries that have been learned."""
        return self._node.lineage.digests[count]

    def settle(self) -> None:
        """The entry that was last learned is to count as settled after a restart too."""
        if self.learned == self._node.log.outline.length:
            self._disk.settle(self.digest_of_first(self.learned))

    def stay_heard(self) -> None:
        """Call often during long work, since no tick can come before the loop's turn has ended.

        One turn may serve every agent of the job, and the peers would take that for silence.
        """
        if not self._closed and (now := self._loop.time()) > self._heard_at + 1.5 * TICK_S:
            self._heard_at = now
            self._node.repeat_status()

    def expect(self, size: int) -> None:
        """A message of this many bytes is arriving."""
        self._run(self._node.expect, size)

    @property
    def waiting_for(self) -> str | None:
        return self._node.waiting_for

    @property
    def refuses(self) -> bool:
        """Whether it has no leader, and the ledgers in reach may not elect one."""
        return self.waiting_for is not None and self.waiting_for == self._node.refusal

    def receive(self, message: Message) -> None:
        peer = self._peer_links.get(message.sender)
        # The peer is back, so dial it again at once.
        if peer and peer.link.closed and not self._closed:
            peer.close()
            self._peer_links[message.sender] = self._dial(message.sender)
        self._run(self._node.receive, message)

    def seal(self, *, is_sealed: bool) -> None:
        """While it is sealed, it sends only on the connections that it had before."""
        if not is_sealed:
            self._sealed = None
        elif self._sealed is None:
            self._sealed = {peer.link for peer in self._peer_links.values() if peer.connected}

    def peer_closed(self, address: str) -> None:
        self._run(self._node.peer_closed, address)

    def close(self) -> None:
        """Nothing is written to the folder after this returns."""
        if not self._closed:
            self._node.close()
            self._closed = True
            self._timer.cancel()
            for peer in self._peer_links.values():
                peer.close()
            self._disk.close()

    # The node's host.

    def send(self, address: str, message: object) -> None:
        if address not in self._peer_links and address in self._node.peers.audience:
            self._peer_links[address] = self._dial(address)
        peer = self._peer_links.get(address)
        if peer and (self._sealed is None or peer.link in self._sealed):
            peer.send(self._filled(message, peer.link))

    def soon(self, callback: Callable[[], None]) -> None:
        # Unlike `_post` it writes no byte to the loop's pipe, which drops signals once it is full.
        self._loop.call_soon(self._run_for, self._node, callback)

    def _filled(self, message: object, link: Link) -> object:
        """A link with a wrong MTU must fall silent, or its end would win elections and be no use.

        What follows a lost packet waits behind it, so only a few statuses need to fill one.
        """
        if isinstance(message, PeerStatus):
            now = self._loop.time()
            if link not in self._filled_at or now > self._filled_at[link] + _FILL_EVERY_S:
                self._filled_at[link] = now
                return replace(message, filler=_FILLER)
        return message

    def _start(self, seats: Seats, learned: Sequence[int], heritage: Heritage | None) -> None:
        """`learned` has the digests of the first 0, 1, 2, ... entries that the listener has had."""

        def report(count: int, error: DataError | None) -> None:
            if error is None:
                self._post(node, lambda: self._synced(count))
            elif isinstance(error, CorruptLedger):
                self._post(node, lambda: self._restart(node, error))
            else:
                self._post(node, lambda: node.disk_stuck(str(error)))

        self._disk = _Disk(self._me, self._folder, seats, report, self._busy_poll)
        self._node = node = Node(
            me=self._me,
            coordinators=self._list,
            seats=self._disk.seats,
            found=self._disk.found,
            ledger_id=self._disk.ledger_id,
            disk=self._disk,
            host=self,
            listener=self._listener,
            random=SystemRandom(),
            settled=max(learned, self._disk.settled, key=len),
            learned=len(learned) - 1,
            heritage=heritage,
        )

    def _synced(self, count: int) -> None:
        self._node.synced(count)
        if not self._node.log.unsynced:
            self._busy_poll.step_passed()

    def _restart(self, node: Node, error: CorruptLedger) -> None:
        """Starts over with a new boot id, as a new process would, after finding the ledger corrupt.

        Opening the ledger again sets the database aside, if it is indeed corrupt.
        """
        if node is self._node and not self._closed:
            node.disk_stuck(str(error))
            self._disk.close()
            self._start(self.seats, node.lineage.digests[: node.learned + 1], node.heritage)

    def _post(self, node: Node, callback: Callable[[], None]) -> None:
        """Runs the callback on the loop, unless its node is replaced first.

        Any thread may call it.
        """
        self._loop.call_soon_threadsafe(self._run_for, node, callback)

    def _run_for(self, node: Node, callback: Callable[[], None]) -> None:
        if node is self._node:
            self._run(callback)

    def _run(self, event: Callable[..., None], *arguments: object) -> None:
        if not self._closed:
            try:
                event(*arguments)
            except CorruptLedger as error:
                self._restart(self._node, error)

    def _dial(self, address: str) -> RedialingLink:
        return RedialingLink(
            self._loop, address, self._secret, Message, self.receive, hello=self._hello
        )

    def _tick(self) -> None:
        self._timer = self._loop.call_later(TICK_S, self._tick)
        self._heard_at = self._loop.time()
        self._run(self._node.tick)
        for address in self._peer_links.keys() - self._node.peers.audience:
            self._peer_links.pop(address).close()
        reason = self.waiting_for
        ticks = self._waited[1] + 1 if reason == self._waited[0] else 0
        self._waited = reason, ticks
        if reason and ticks == _PATIENCE_TICKS:
            log.warning("coordinator %s waits: %s", self._me, reason)


class _Disk:
    """The ledger and its rollback guard, written by one thread. Queued writes share a sync."""

    def __init__(
        self,
        address: str,
        folder: Path,
        seats: Seats,
        report: Callable[[int, DataError | None], None],
        busy_poll: BusyPoll,
    ) -> None:
        self._ledger = ledger = Ledger(folder, coordinators=len(seats.first))
        is_spare = address not in seats.addresses
        self.seats = seats = ledger.holding.start_among(seats, is_spare=is_spare)
        self.settled = ledger.settled
        self.ledger_id = int.from_bytes(ledger.database_id[:8], "big")
        position = ledger.outline.position
        try:
            self._guard = RollbackGuard(
                address, seats, folder, ledger.database_id, ledger.promised, position, ledger.seats
            )
        except OSError as error:
            ledger.close()
            raise DataError(f"{address} needs a few KB in a writable /dev/shm: {error}") from error
        stored = seats if seats.number else ledger.seats
        is_voter = self._guard.vouches
        self.found = Write(ledger.promised, ledger.outline, is_voter, None, stored, ledger.lists)
        self._report, self._busy_poll = report, busy_poll
        self._queue: SimpleQueue[Write | int | None] = SimpleQueue()
        self._last_commit = LastCommit(folder)
        self._closing = threading.Event()
        self._thread = threading.Thread(target=self._serve, name="ledger", daemon=True)
        self._thread.start()

    def write(self, write: Write) -> None:
        self._queue.put(write)
        self._busy_poll.rest()

    def settle(self, digest: int) -> None:
        self._queue.put(digest)

    def read(self, term: int, start: int, stop: int) -> Iterator[bytes]:
        return self._ledger.read(term, start, stop)

    def close(self) -> None:
        if self._closing.is_set():
            return
        self._closing.set()
        self._queue.put(None)
        self._thread.join()
        self._guard.close()
        self._last_commit.close()
        self._ledger.close()

    def _serve(self) -> None:
        while True:
            batch = [self._queue.get()]
            batch += [self._queue.get() for _ in range(self._queue.qsize())]
            for digest in (each for each in batch if isinstance(each, int)):
                self._last_commit.note(digest)
            writes = [each for each in batch if isinstance(each, Write)]
            if (writes and not self._sync(writes)) or batch[-1] is None:
                return

    def _sync(self, writes: list[Write]) -> bool:
        logged = False
        while True:
            try:
                self._ledger.write(writes)
            except DataError as error:
                if not logged:  # Warn at once, since the job goes on and may soon be over.
                    log.warning("%s", error)
                    logged = True
                self._report(0, error)
                if self._closing.wait(_RETRY_S):
                    return False
            else:
                self._guard.seats = writes[-1].seats or self._guard.seats
                if writes[-1].voter:
                    self._guard.write(writes[-1].promised, writes[-1].outline.position)
                self._report(len(writes), None)
                return True
