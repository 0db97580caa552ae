"""The data threads' connections. A machine has a few to each peer, which are called stripes.

With few peers, every thread has a stripe to each peer, and a chunk stays on one thread from its
first byte to its last. With many peers, each gets one stripe, and the threads divide the peers
among them. All peers share one budget of unacknowledged bytes, so that many senders cannot flood
one receiver. A peer's share follows the bytes that it is sent, and grows with its round trip. Each
further stripe adds to that budget, so more than one is used only on fast links. Chunks are
compressed unless the links are faster still.
"""

import math
import os
import socket
import threading
from asyncio import AbstractEventLoop
from collections import Counter
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import count

from samestep.agent import _data_path
from samestep.core.entries import Machine
from samestep.core.messages.peers import Greeting
from samestep.system.cores import CORES
from samestep.transport.flow import Flow, drop_unsent, flow_of, leaves_host, limit_in_flight
from samestep.transport.link import Link
from samestep.transport.tcp import Endpoint

THREADS = min(len(CORES), 8)
_MOST_STRIPES = 8
_MOST_LINKS = 32  # Peers get several stripes each only if the total stays within this.
_FAST, _SLOW = 400e6, 200e6  # Bytes a second. Between them, the stripes in use stay as they are.
# Chunks are compressed below these rates. Within a host, a low rate is mostly a lack of cores.
_COMPRESSED_BELOW, _WITHIN_HOST_BELOW = 1e9, 150e6
_SAMPLE_BYTES, _SAMPLE_S = 4 << 20, 0.02  # The kernel's clock is too coarse to time less.
_IN_FLIGHT_BYTES = 4 << 20  # For round trips of up to `_NEAR_S`, and in proportion beyond.
_NEAR_S = 0.002
_LEAST_SHARE_BYTES = 128 << 10
_SLACK = 1.25  # A limit that is within this factor of the right one is left alone.


@dataclass(slots=True)
class _Stripe:
    machine: Machine
    number: int
    sender: "_data_path.Sender"
    link: Link  # It is closed once it has made the connection.
    # From then on, this is a second handle on the thread's connection, to watch it and limit it.
    socket: "socket.socket | None" = None
    flow: Flow = field(default_factory=Flow)  # As of the last measurement.
    limit: float = 0
    leaves_host: bool = False
    is_used: bool = True  # Whether the current view has sent on it.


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
        self.compresses = self._fast = False
        self._rate = 0.0  # Until it is measured, a link to another host is taken to be slow.
        self._phases: list[float] = []  # Their rates, in this step.
        self._engine, self._unreachable = engine, unreachable
        self._endpoint = Endpoint(
            loop, secret, Greeting, self._answered, self._unanswered, timeout_s=timeout_s
        )
        self._numbers = count()
        self._stripes: dict[tuple[int, int, int], _Stripe] = {}  # By agent id, index and count.
        self._dialling: dict[Link, _Stripe] = {}
        self._planned: Counter[int] = Counter()  # This step's bytes so far, by agent id.
        self._shares: dict[int, float] = {}
        self._dealt: Counter[tuple[bool, int]] = Counter()

    def enter(self, machines: int, peers: Container[int] = ()) -> None:
        """Closes every outgoing connection but those to `peers` that the last view has used."""
        most = min(max(_MOST_LINKS // machines, 1), _MOST_STRIPES)
        self.count, self._shares = 1 << most.bit_length() - 1, {}
        for (agent, index, stripes), stripe in [*self._stripes.items()]:
            if not (stripe.is_used and agent in peers and stripes in (1, self.count)):
                self._dialling.pop(stripe.link, None)
                self._close(self._stripes.pop((agent, index, stripes)))
            stripe.is_used = False

    def sender(self, me: int, machine: Machine, index: int) -> "_data_path.Sender":
        """A sender that can be used at once. It connects and authenticates in the background."""
        index, stripes = (index, self.count) if self._fast else (0, 1)
        key = machine.id, index, stripes  # A lone stripe has another thread than the first of many.
        if key not in self._stripes:
            number, thread = next(self._numbers), self._deal(index, stripes, incoming=False)
            sender = _data_path.new_sender(self._engine, thread, number)
            link = self._endpoint.dial(machine.address)
            link.send(Greeting(machine.id, (index, stripes), me))
            stripe = _Stripe(machine, number, sender, link)
            self._stripes[key] = self._dialling[link] = stripe
        self._stripes[key].is_used = True
        return self._stripes[key].sender

    def expect(self, sizes: Iterable[tuple[int, int]]) -> None:
        """Shares out the budget anew, given the bytes that a reduction sends to each agent."""
        for agent, size in sizes:
            self._planned[agent] += size
        whole = self._planned.total() or 1
        for agent, size in self._planned.items():
            self._shares[agent] = max(_IN_FLIGHT_BYTES * size / whole, _LEAST_SHARE_BYTES)
        for stripe in self._stripes.values():
            self._limit(stripe)

    def end_phase(self) -> None:
        """Notes the rate since the last call, which is too high if the stripes have taken turns."""
        size, wire_s = 0, 0.0
        for stripe in self._stripes.values():
            if stripe.socket is not None:
                before, stripe.flow = stripe.flow, (flow := flow_of(stripe.socket))
                size += flow.acknowledged_bytes - before.acknowledged_bytes
                # Any amount takes a round trip on the way to its owner, and one on the way back.
                wire_s = max(wire_s, flow.wire_s - before.wire_s - 2 * flow.round_trip_s)
        if size >= _SAMPLE_BYTES or wire_s >= _SAMPLE_S:
            self._phases.append(max(size, 1) / wire_s if wire_s else math.inf)

    def measure(self) -> None:
        """Judges the links by the slowest phase since the last call. Call it between steps."""
        self._planned.clear()
        self.end_phase()
        if self._phases:
            self._rate, self._phases = min(self._phases), []
            self._fast = self._rate > (_SLOW if self._fast else _FAST)
            wired = any(stripe.leaves_host for stripe in self._stripes.values())
            self.compresses = self._rate < (_COMPRESSED_BELOW if wired else _WITHIN_HOST_BELOW)

    def link_rate(self) -> float:
        return self._rate if self.compresses else math.inf

    def delays(self) -> dict[int, float]:
        """As of the last measurement."""
        return {agent: stripe.flow.delay_s for (agent, *_), stripe in self._stripes.items()}

    def accept(self, link: Link, greeting: Greeting, stripe: int, stripes: int) -> None:
        """Answers an authenticated peer, and gives its connection to a thread."""
        link.send(greeting)
        link.flush()
        if not link.closed:
            thread = self._deal(stripe, stripes, incoming=True)
            cipher = link.ciphers[1]
            _data_path.add_receiver(self._engine, thread, cipher, link.detach(), greeting.sender)

    def lost(self, number: int, error: int) -> None:
        if stripe := next((x for x in self._stripes.values() if x.number == number), None):
            self._fail(stripe, os.strerror(error) if error else "the connection was closed")

    def _deal(self, stripe: int, stripes: int, *, incoming: bool) -> int:
        """Chooses the next thread in turn for a stripe. The first call starts them all."""
        for thread in () if self._dealt else range(THREADS):
            arguments = self._engine, thread
            threading.Thread(target=_data_path.serve, args=arguments, daemon=True).start()
        self._dealt[incoming, stripe] += 1
        return (stripe + stripes * self._dealt[incoming, stripe]) % THREADS

    def _limit(self, stripe: _Stripe) -> None:
        share = self._shares.get(stripe.machine.id, _LEAST_SHARE_BYTES)
        limit = share * max(stripe.flow.round_trip_s / _NEAR_S, 1)
        if stripe.socket and not limit / _SLACK < stripe.limit < limit * _SLACK:
            stripe.limit = limit
            limit_in_flight(stripe.socket, round(limit))

    def _answered(self, link: Link, _greeting: Greeting, _payload: memoryview | None) -> None:
        stripe = self._dialling.pop(link)
        stripe.socket = link.socket.dup()
        stripe.flow, stripe.leaves_host = flow_of(stripe.socket), leaves_host(stripe.socket)
        self.compresses |= stripe.leaves_host and not self._rate
        self._limit(stripe)
        self._endpoint.watch(stripe.socket, stripe.machine.address, partial(self._fail, stripe))
        _data_path.connect_sender(stripe.sender, link.ciphers[0], link.detach())

    def _unanswered(self, link: Link, reason: str) -> None:
        if link in self._dialling:
            self._fail(self._dialling.pop(link), reason)

    def _fail(self, stripe: _Stripe, reason: str) -> None:
        """A follower's failure ends no view, so the next reduction with it must dial again."""
        self._close(stripe)
        self._stripes = {key: each for key, each in self._stripes.items() if each is not stripe}
        self._unreachable(stripe.machine, reason)

    def _close(self, stripe: _Stripe) -> None:
        _data_path.close_sender(stripe.sender)
        stripe.link.close()
        if stripe.socket is not None:
            drop_unsent(stripe.socket)
            stripe.socket.close()
            stripe.socket = None
