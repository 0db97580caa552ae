"""The two places where an agent's reductions run: on the event loop, or on the data threads.

For the threads, a machine has a few connections to each peer, called stripes. With few peers every
thread has a stripe to each, and a chunk stays on one thread from its first byte to its last. With
many there is one stripe to each, and the threads share the peers out. All stripes share one budget
of unacknowledged bytes, so that many senders cannot flood one receiver.
"""

import socket
import threading
import time
from asyncio import AbstractEventLoop
from collections import Counter
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from functools import partial

from samestep.agent.stripes import Receiver, Sender
from samestep.agent.threads import THREADS, DataThread, start_fold_helpers
from samestep.core.entries import Machine, View
from samestep.core.peer_messages import Greeting
from samestep.core.schedule import stripe_count, team_size
from samestep.protocol.member import Member
from samestep.protocol.ports import MakeParcel, Network
from samestep.transport.link import Link
from samestep.transport.memory import Bytes, Pool
from samestep.transport.tcp import Endpoint, limit_in_flight

_IN_FLIGHT_BYTES = 4 << 20  # Enough for 4 GB/s at a round trip of a millisecond.
_LEAST_SHARE_BYTES = 128 << 10


class _Path:
    def __init__(self, pool: Pool) -> None:
        self._pool = pool

    def now(self) -> float:
        return time.monotonic()

    def lock(self) -> AbstractContextManager[object]:
        return threading.Lock()

    def allocate(self, size: int) -> Bytes:
        return self._pool.allocate(size)


class InlinePath(_Path):
    """Does everything at once, and sends over the links that votes use."""

    def __init__(self, pool: Pool, network: Network) -> None:
        super().__init__(pool)
        self._network = network

    def run(self, stripe: int, work: Callable[[], None]) -> None:
        work()

    def send(self, machine: Machine, stripe: int, make: MakeParcel) -> None:
        if parcel := make():
            self._network.to_peer(machine, parcel.chunk, parcel.payload)

    def report(self, then: Callable[[], None]) -> None:
        then()


class ThreadedPath(_Path):
    def __init__(
        self, pool: Pool, loop: AbstractEventLoop, secret: bytes, timeout_s: float
    ) -> None:
        super().__init__(pool)
        self._loop = loop
        self._endpoint = Endpoint(
            loop, secret, Greeting, self._answered, self._unanswered, timeout_s=timeout_s
        )
        self._lock = threading.RLock()  # For the next three, to which any thread may add.
        self._threads: dict[int, DataThread] = {}
        self._senders: dict[tuple[int, int], Sender] = {}  # By agent id and stripe.
        self._dealt: Counter[tuple[type, int]] = Counter()
        self._dialling: dict[Link, tuple[Machine, Sender]] = {}
        self._machines = self._stripes = 1

    def connect(self, member: Member) -> None:
        self._member = member

    def enter(self, view: View) -> None:
        """Closes every outgoing stripe, and so drops all that older views have yet to send."""
        with self._lock:
            senders, self._senders = self._senders, {}
            self._machines, self._stripes = len(view.machines), stripe_count(len(view.machines))
        for sender in senders.values():
            sender.thread.post(sender.close)
        while self._dialling:
            self._dialling.popitem()[0].close()

    def accept(self, sock: socket.socket, stripe: int, stripes: int) -> None:
        """Takes over an incoming connection, whose other end has proved itself."""
        thread = self._deal(Receiver, stripe, stripes)
        thread.post(Receiver(thread, sock, self._member.chunks).start)

    def run(self, stripe: int, work: Callable[[], None]) -> None:
        if self._machines == 1:
            start_fold_helpers()
        self._thread(stripe).post(work)

    def send(self, machine: Machine, stripe: int, make: MakeParcel) -> None:
        with self._lock:
            stripe %= self._stripes
            sender = self._senders.get((machine.id, stripe))
            if sender is None:
                thread = self._deal(Sender, stripe, self._stripes)
                sender = Sender(thread, partial(self._broke, machine))
                self._senders[machine.id, stripe] = sender
                self.report(partial(self._dial, machine, stripe, sender))
        sender.send(make)

    def report(self, then: Callable[[], None]) -> None:
        with suppress(RuntimeError):  # The loop has ended, and the process is about to.
            self._loop.call_soon_threadsafe(then)

    def _thread(self, number: int) -> DataThread:
        with self._lock:
            index = number % THREADS
            if index not in self._threads:
                self._threads[index] = DataThread(self._loop, index)
            return self._threads[index]

    def _deal(self, end: type, stripe: int, stripes: int) -> DataThread:
        """Each further peer's stripes go to the next threads in turn."""
        with self._lock:
            self._dealt[end, stripe] += 1
            return self._thread(stripe + stripes * self._dealt[end, stripe])

    def _dial(self, machine: Machine, stripe: int, sender: Sender) -> None:
        if self._senders.get((machine.id, stripe)) is sender:
            link = self._endpoint.dial(machine.address)
            self._dialling[link] = machine, sender
            link.send(Greeting(machine.id, (stripe, self._stripes)))
            links = max(team_size(self._machines) - 1, 1)
            limit_in_flight(link, max(_IN_FLIGHT_BYTES // links, _LEAST_SHARE_BYTES))

    def _answered(self, link: Link, _greeting: Greeting, _payload: memoryview | None) -> None:
        _, sender = self._dialling.pop(link)
        sender.thread.post(partial(sender.attach, link.detach()))

    def _unanswered(self, link: Link, reason: str) -> None:
        if link in self._dialling:
            machine, sender = self._dialling.pop(link)
            sender.thread.post(sender.close)
            self._member.unreachable(machine, reason)

    def _broke(self, machine: Machine, reason: str) -> None:
        self.report(partial(self._member.unreachable, machine, reason))
