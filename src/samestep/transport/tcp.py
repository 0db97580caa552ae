"""Making links over TCP: dialling, listening, and staying connected.

A link fails when its socket does, or when `watch.py` finds it dead.
"""

import errno
import logging
import socket
import time
from asyncio import AbstractEventLoop
from collections.abc import Callable, Sequence
from functools import lru_cache, partial
from itertools import count
from typing import Any

from samestep.core.errors import UsageError
from samestep.transport.flow import retry_steadily
from samestep.transport.frames import Place
from samestep.transport.handshake import OTHER_VERSION, Handshake
from samestep.transport.link import Link
from samestep.transport.lobby import Lobby
from samestep.transport.names import ip_address_of
from samestep.transport.watch import Watch, Watched

log = logging.getLogger(__name__)
_REDIAL_S = 0.05
_SLOWEST_REDIAL_S = 0.5
_KEEP_ALIVE_S = 10  # Tunnels and firewalls forget a way that is idle for long.
_KERNEL_TIMEOUT_S = 900  # It only clears away the idle links of peers that are gone.
_DEAD = "nothing that is sent there arrives"


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if ":" in host:
        raise UsageError(f"{address!r} is not an IPv4 address or a name, and IPv6 is not supported")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise UsageError(f"{address!r} is not an address: write HOST:PORT")
    return host, int(port)


def _resolve(address: str) -> tuple[str, int]:
    host, port = split_address(address)
    return ip_address_of(host), port


def _interface(address: str) -> tuple[str, int]:
    """Many systems resolve their own name to loopback, where no other machine could call."""
    host, (found, port) = split_address(address)[0], _resolve(address)
    return ("" if found.startswith("127.") and host not in (found, "localhost") else found), port


def own_host(peers: Sequence[str]) -> str:
    """This machine's address on the route to those peers. No packet is sent."""
    hosts, problem = [], ""
    for peer in peers:
        try:
            with socket.socket(type=socket.SOCK_DGRAM) as probe:
                probe.connect(_resolve(peer))
                hosts.append(probe.getsockname()[0])
        except OSError as error:
            problem = f"there is no route to {peer}: {error.strerror}"
    if not hosts:
        raise UsageError(problem)
    return str(min(hosts, key=lambda host: host.startswith("127.")))


def await_route(peers: Sequence[str]) -> None:
    for tries in count():
        try:
            own_host(peers)
            return
        except UsageError as error:
            if not tries:
                log.warning("%s; waiting for one", error)
            time.sleep(0.5)


@lru_cache(1024)
def _warn_once(peer: str, reason: str) -> None:
    log.warning("turned away the connection %s: %s", peer, reason)


class Endpoint:
    """One kind of conversation: its messages, and who hears them. Makes the links that carry it."""

    def __init__(
        self,
        loop: AbstractEventLoop,
        secret: bytes,
        message_type: Any,
        on_message: Callable[[Link, Any, memoryview | None], None],
        on_close: Callable[[Link, str], None],
        *,
        timeout_s: float = 10.0,
        place: Place | None = None,
        on_progress: Callable[[], object] = bool,
        on_awaiting: Callable[[int], object] = bool,
    ) -> None:
        self.loop = loop
        self._secret = secret
        self._message_type = message_type
        self._on_message = on_message
        self._on_close = on_close
        self._place, self._on_progress, self._on_awaiting = place, on_progress, on_awaiting
        self._watch = Watch(loop, timeout_s)

    def dial(self, address: str, *, patient: bool = True) -> Link:
        """Returns at once. Frames queue until the link is up, and a failure comes to `on_close`.

        A `patient` link that is stuck is given more time, while its peer takes new connections.
        """
        sock, way = socket.socket(), None
        link = self._link(sock, f"to {address}", dialled=True)
        try:
            sock.connect(way := _resolve(address))
        except BlockingIOError:
            pass
        except OSError as error:
            link.fail(error.strerror or str(error))
        self._watch_link(link, way if patient else None)
        return link

    def listen(self, address: str) -> socket.socket:
        try:
            server = socket.create_server(_interface(address), backlog=4096)
        except OSError as error:
            raise UsageError(f"cannot listen on {address}: {error.strerror}") from None
        server.setblocking(False)
        self._resume(server, Lobby(self.loop))
        return server

    def watch(self, sock: socket.socket, address: str, fail: Callable[[str], None]) -> None:
        """Goes on watching the connection of a patient link that has been detached."""
        self._watch.add(Watched(sock, lambda: fail(_DEAD), _resolve(address)))

    def _watch_link(self, link: Link, way: tuple[str, int] | None) -> None:
        def fail() -> None:
            link.fail(_DEAD if link.proven else "no answer")

        self._watch.add(Watched(link.socket, fail, way, lambda: not link.proven))

    def _accept(self, server: socket.socket, lobby: Lobby) -> None:
        if wait_s := lobby.make_room():
            self._pause(server, lobby, wait_s)
            return
        try:
            sock, (host, _) = server.accept()
            link = self._link(sock, f"from {host}", dialled=False)
        except OSError as error:
            if error.errno in (errno.EMFILE, errno.ENFILE):  # Wait for links to time out.
                log.warning("cannot accept a connection: %s", error.strerror)
                self._pause(server, lobby, 1)
        else:
            lobby.add(link)
            self._watch_link(link, None)

    def _pause(self, server: socket.socket, lobby: Lobby, wait_s: float) -> None:
        self.loop.remove_reader(server.fileno())
        self.loop.call_later(wait_s, self._resume, server, lobby)

    def _resume(self, server: socket.socket, lobby: Lobby) -> None:
        if server.fileno() >= 0:
            self.loop.add_reader(server.fileno(), self._accept, server, lobby)

    def _closed(self, peer: str, link: Link, reason: str) -> None:
        if reason.startswith(OTHER_VERSION):
            _warn_once(peer, reason)
        self._on_close(link, reason)

    def _link(self, sock: socket.socket, peer: str, *, dialled: bool) -> Link:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _KERNEL_TIMEOUT_S * 1000)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEP_ALIVE_S)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, _KEEP_ALIVE_S)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        retry_steadily(sock)
        return Link(
            self.loop,
            sock,
            self._message_type,
            self._on_message,
            partial(self._closed, peer),
            handshake=Handshake(self._secret, dialled=dialled),
            place=self._place,
            on_progress=self._on_progress,
            on_awaiting=self._on_awaiting,
        )


class RedialingLink:
    """A link to one address that is dialled again whenever it fails. Sends may be lost.

    `hello()` gives the first message of each connection. `problem` says why the last one ended.
    """

    def __init__(
        self,
        loop: AbstractEventLoop,
        address: str,
        secret: bytes,
        message_type: Any,
        on_message: Callable[[Any], None],
        *,
        hello: Callable[[], object] | None = None,
        timeout_s: float = 2.0,
    ) -> None:
        self.address = address
        self.problem = "no answer yet"
        self._hello = hello
        self._wanted = True
        self._pause_s = _REDIAL_S
        self._endpoint = Endpoint(
            loop,
            secret,
            message_type,
            lambda _link, message, _payload: on_message(message),
            self._closed,
            timeout_s=timeout_s,
        )
        self._dial()

    @property
    def connected(self) -> bool:
        return self.link.proven and not self.link.closed

    def send(self, message: object) -> None:
        self.link.send(message)
        self.link.flush()

    def close(self) -> None:
        self._wanted = False
        self.link.close()

    def _dial(self) -> None:
        if self._wanted:
            self.link = self._endpoint.dial(self.address, patient=False)
            if self._hello is not None:
                self.link.send(self._hello())

    def _closed(self, link: Link, reason: str) -> None:
        self.problem = reason
        self._pause_s = _REDIAL_S if link.proven else min(self._pause_s * 1.5, _SLOWEST_REDIAL_S)
        self._endpoint.loop.call_later(self._pause_s, self._dial)
