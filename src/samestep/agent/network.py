"""An agent's connections: a redialing link to each coordinator, and links to its peers.

Copies of the state and results for followers have links of their own, so a vote or a small key
never waits behind them, and a heartbeat shares a connection with neither. The links for large
chunks belong to the data threads.
"""

from asyncio import AbstractEventLoop
from collections.abc import Callable
from functools import partial

import numpy as np

from samestep.agent.stripes import Stripes
from samestep.core.entries import Machine, Policy, View
from samestep.core.messages.agents import (
    Busy,
    Directive,
    Enrol,
    FromLeader,
    Heartbeat,
    HeartbeatReply,
    ToLeader,
)
from samestep.core.messages.blocks import BlockPart
from samestep.core.messages.following import Piece
from samestep.core.messages.peers import BetweenAgents, FromPeer, Greeting
from samestep.core.messages.saving import CopyPart
from samestep.core.seats import Seats
from samestep.protocol.lasting_links import lasting_peers
from samestep.protocol.member.member import NOTHING, Member
from samestep.transport.handshake import version_refusal
from samestep.transport.link import Link
from samestep.transport.memory import Bytes
from samestep.transport.tcp import Endpoint, RedialingLink, own_host, split_address

_MISSED_REPLIES = 3


class TcpNetwork:
    def __init__(
        self,
        loop: AbstractEventLoop,
        coordinators: list[str],
        secret: bytes,
        listen: str | None,
        policy: Policy,
        stripes: Stripes,
    ) -> None:
        self._stripes = stripes
        self._loop, self._seats, self._secret = loop, Seats.of(coordinators), secret
        self._timeout_s = policy.machine_timeout_s
        self._coordinator_links: dict[str, RedialingLink] = {}
        self._leader = "".join(coordinators[:1])
        self._unanswered = 0
        self._links: dict[tuple[int, bool], Link] = {}  # By agent id, and whether it carries state.
        self._used: set[tuple[int, bool]] = set()  # Those that the current view has sent on.
        self._view: View | None = None
        self._peers: dict[Link, Machine] = {}
        self._greeted: set[Link] = set()
        self._endpoint = Endpoint(
            loop,
            secret,
            BetweenAgents,
            self._from_peer,
            self._closed,
            timeout_s=self._timeout_s,
            place=lambda _message, size: np.empty(size, np.uint8).data,
            on_progress=lambda: self._member.context.note_progress(),
        )
        host, port = split_address(listen) if listen else (own_host(coordinators), 0)
        self._server = self._endpoint.listen(f"{host}:{port}")
        host = own_host(coordinators) if host == "0.0.0.0" else host
        self.address = f"{host}:{self._server.getsockname()[1]}"

    def connect(
        self, member: Member, me: Machine, complete: Callable[[Heartbeat], Heartbeat]
    ) -> None:
        """`complete` adds to each heartbeat what only the real process knows."""
        self._member, self._me, self._complete = member, me, complete
        self._call(self._seats)

    def _call(self, seats: Seats) -> None:
        self._seats, links = seats, self._coordinator_links
        for address in links.keys() - seats.addresses:
            links.pop(address).close()
        for address in seats.addresses:
            links[address] = links.get(address) or RedialingLink(
                self._loop,
                address,
                self._secret,
                FromLeader | Seats,
                partial(self._from_leader, address),
                hello=lambda: self._complete(self._member.heartbeats.build()),
                timeout_s=self._timeout_s,
            )
        if links and self._leader not in links:
            self._leader, self._unanswered = seats.addresses[0], _MISSED_REPLIES + 1

    @property
    def has_leader(self) -> bool:
        return self._unanswered <= _MISSED_REPLIES

    @property
    def refusal(self) -> str:
        """Anybody can claim another version, so an agent that has had a leader ignores that."""
        links = () if self._member.context.directive.term else self._coordinator_links.values()
        return version_refusal([each.problem * (not each.connected) for each in links])

    def close(self) -> None:
        self._loop.remove_reader(self._server.fileno())
        for redialing in self._coordinator_links.values():
            redialing.close()
        for link in (*self._peers, *self._greeted):
            link.close()

    def to_leader(self, message: ToLeader) -> None:
        if not isinstance(message, Heartbeat):
            self._coordinator_links[self._leader].send(message)
            return
        self._unanswered += 1
        links = self._coordinator_links
        for link in [links[self._leader]] if self.has_leader else links.values():
            if link.connected:
                link.send(self._complete(message))

    def to_peer(
        self, machine: Machine, message: FromPeer | Directive, payload: Bytes | None = None
    ) -> None:
        key = machine.id, isinstance(message, BlockPart | Piece | CopyPart)
        self._used.add(key)
        link = self._links.get(key)
        if link is None:
            link = self._links[key] = self._endpoint.dial(machine.address)
            self._peers[link] = machine
            link.send(Greeting(machine.id))
        link.send(message, None if payload is None else payload.data)

    def enter(self, view: View) -> None:
        """Routes change with the machines, so a connection that a view has not used goes too."""
        peers, self._view = lasting_peers(self._view, view, self._me), view
        self._stripes.enter(len(view.machines), peers)
        for key, link in [*self._links.items()]:
            if not (key in self._used and key[0] in peers):
                del self._links[key], self._peers[link]
                link.close()
        self._used = set()

    def _from_leader(self, address: str, message: FromLeader | Seats) -> None:
        if isinstance(message, Seats):
            if message.succeeds(self._seats):
                self._call(message)
            return
        directive = message.directive if isinstance(message, HeartbeatReply) else message
        if isinstance(message, Busy | Enrol) or (
            isinstance(directive, Directive)
            and directive.term >= self._member.context.directive.term
        ):
            self._leader, self._unanswered = address, 0
        self._member.from_leader(message)

    def _from_peer(self, link: Link, message: BetweenAgents, payload: memoryview | None) -> None:
        data = NOTHING if payload is None else np.asarray(payload)
        if isinstance(message, Greeting) and message.recipient == self._me.id:
            self._greet(link, message)
        elif isinstance(message, Greeting) or link not in self._greeted:
            link.close()  # The peer wants an agent that used this port before this one.
        elif isinstance(message, Directive):
            self._member.from_leader(message)
        else:
            self._member.from_peer(message, data)

    def _greet(self, link: Link, greeting: Greeting) -> None:
        if greeting.stripe is None:
            self._greeted.add(link)
        else:
            self._stripes.accept(link, greeting, *greeting.stripe)

    def _closed(self, link: Link, reason: str) -> None:
        self._greeted.discard(link)
        if machine := self._peers.pop(link, None):  # The next message to it dials again.
            self._links = {key: each for key, each in self._links.items() if each is not link}
            self._member.unreachable(machine, reason)
