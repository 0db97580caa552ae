"""The data threads' connections. A machine has a few to each peer, which are called stripes.

With few peers, every thread has a stripe to each peer, and a chunk stays on one thread from its
first byte to its last. With many peers, each gets one stripe, and the threads divide the peers
among them. All peers share one budget of unacknowledged bytes, so that many senders cannot flood
one receiver. Each further stripe adds to that budget, so more than one is used only on fast links.
"""

import os
import threading
from asyncio import AbstractEventLoop
from collections import Counter
from collections.abc import Callable
from itertools import count

from samestep.agent import _data_path
from samestep.core.entries import Machine
from samestep.core.messages.peers import Greeting
from samestep.core.reduce.schedule import team_size
from samestep.system.cores import CORES
from samestep.transport.link import Link
from samestep.transport.tcp import Endpoint, limit_in_flight

THREADS = min(len(CORES), 8)
_MOST_STRIPES = 8
_MOST_LINKS = 32  # Peers get several stripes each only if the total stays within this.
_FAST, _SLOW = 400e6, 200e6  # Bytes a second. Between them, the stripes in use stay as they are.
_IN_FLIGHT_BYTES = 4 << 20  # Enough for 4 GB/s at a round trip of a millisecond.
_LEAST_SHARE_BYTES = 128 << 10


class Stripes:
    """`unreachable(machine, reason)` is called when an outgoing connection fails."""

    def __init__(
        self,
        loop: AbstractEventLoop,
        engine: "_data_path.Engine",
        secret: bytes,
        timeout_s: float,
        unreachable: Callable[[Machine, str], None],
    ) -> None:
        self.count = 1  # How many stripes go to each peer.
        self._fast = False
        self._engine, self._unreachable = engine, unreachable
        self._endpoint = Endpoint(
            loop, secret, Greeting, self._answered, self._unanswered, timeout_s=timeout_s
        )
        self._share_bytes = _IN_FLIGHT_BYTES
        self._numbers = count()
        self._senders: dict[tuple[int, int], _data_path.Sender] = {}  # By agent id and stripe.
        self._machines: dict[int, Machine] = {}  # By the sender's number.
        self._dialling: dict[Link, tuple[int, _data_path.Sender]] = {}
        self._dealt: Counter[tuple[bool, int]] = Counter()
        self._threads: set[int] = set()

    def reset(self, machines: int) -> None:
        """Closes every outgoing connection, and so drops all that has yet to be sent."""
        for sender in self._senders.values():
            _data_path.close_sender(sender)
        for link in self._dialling:
            link.close()
        self._senders, self._machines, self._dialling = {}, {}, {}
        most = min(max(_MOST_LINKS // machines, 1), _MOST_STRIPES)
        self.count = 1 << most.bit_length() - 1
        links = max(team_size(machines) - 1, 1)
        self._share_bytes = max(_IN_FLIGHT_BYTES // links, _LEAST_SHARE_BYTES)

    def review(self, wire_s_a_byte: float) -> None:
        """Decides whether the links are fast, given their recent seconds for each byte sent."""
        self._fast = wire_s_a_byte * (_SLOW if self._fast else _FAST) < 1

    def sender(self, machine: Machine, stripe: int) -> "_data_path.Sender":
        """A sender that can be used at once. It connects and authenticates in the background."""
        stripe, stripes = (stripe, self.count) if self._fast else (0, 1)
        if (machine.id, stripe) not in self._senders:
            number, thread = next(self._numbers), self._deal(stripe, stripes, incoming=False)
            sender = _data_path.new_sender(self._engine, thread, number)
            link = self._endpoint.dial(machine.address)
            link.send(Greeting(machine.id, (stripe, stripes)))
            limit_in_flight(link, self._share_bytes)
            self._senders[machine.id, stripe], self._machines[number] = sender, machine
            self._dialling[link] = number, sender
        return self._senders[machine.id, stripe]

    def accept(self, link: Link, greeting: Greeting, stripe: int, stripes: int) -> None:
        """Answers an authenticated peer, and gives its connection to a thread."""
        link.send(greeting)
        link.flush()
        if not link.closed:
            thread = self._deal(stripe, stripes, incoming=True)
            _data_path.add_receiver(self._engine, thread, link.detach())

    def lost(self, number: int, error: int) -> None:
        if machine := self._machines.get(number):
            self._unreachable(machine, os.strerror(error) if error else "the connection was closed")

    def _deal(self, stripe: int, stripes: int, *, incoming: bool) -> int:
        """Chooses the next thread in turn for a stripe, and starts that thread if it is new."""
        self._dealt[incoming, stripe] += 1
        thread = (stripe + stripes * self._dealt[incoming, stripe]) % THREADS
        if thread not in self._threads:
            self._threads.add(thread)
            arguments = self._engine, thread
            threading.Thread(target=_data_path.serve, args=arguments, daemon=True).start()
        return thread

    def _answered(self, link: Link, _greeting: Greeting, _payload: memoryview | None) -> None:
        _data_path.connect_sender(self._dialling.pop(link)[1], link.detach())

    def _unanswered(self, link: Link, reason: str) -> None:
        if link in self._dialling:
            number, sender = self._dialling.pop(link)
            _data_path.close_sender(sender)
            self._unreachable(self._machines[number], reason)
