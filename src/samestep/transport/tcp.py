"""Making links over TCP: dialling, listening, and staying connected.

A link fails when its peer has acknowledged nothing for `timeout_s`. That is how a cut cable is
told from a slow peer, whose kernel still answers.
"""

import errno
import logging
import socket
from asyncio import AbstractEventLoop
from collections.abc import Callable, Sequence
from typing import Any

from samestep.core.errors import UsageError
from samestep.transport.frames import Place
from samestep.transport.handshake import Handshake
from samestep.transport.link import Link
from samestep.transport.names import ip_address_of

log = logging.getLogger(__name__)
_REDIAL_S = 0.05
_SLOWEST_REDIAL_S = 0.5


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


def limit_in_flight(link: Link, size: int) -> None:
    """Lets at most `size` bytes be unacknowledged, unless the system allows no buffer so large."""
    asked = size // 2  # Linux doubles it.
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, asked)
        allowed = probe.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) >= 2 * asked
    if allowed and not link.closed:
        link.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, asked)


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
    ) -> None:
        self.loop = loop
        self._secret = secret
        self._message_type = message_type
        self._on_message = on_message
        self._on_close = on_close
        self._timeout_s = timeout_s
        self._place = place

    def dial(self, address: str) -> Link:
        """Returns at once. Frames queue until the link is up, and a failure comes to `on_close`."""
        sock = socket.socket()
        link = self._link(sock, dialled=True)
        try:
            sock.connect(_resolve(address))
        except BlockingIOError:
            pass
        except OSError as error:
            link.fail(error.strerror or str(error))
        return link

    def listen(self, address: str) -> socket.socket:
        try:
            server = socket.create_server(_interface(address), backlog=4096)
        except OSError as error:
            raise UsageError(f"cannot listen on {address}: {error.strerror}") from None
        server.setblocking(False)
        self.loop.add_reader(server.fileno(), self._accept, server)
        return server

    def _accept(self, server: socket.socket) -> None:
        try:
            self._link(server.accept()[0], dialled=False)
        except OSError as error:
            if error.errno in (errno.EMFILE, errno.ENFILE):  # Wait for links to time out.
                log.warning("cannot accept a connection: %s", error.strerror)
                self.loop.remove_reader(server.fileno())
                self.loop.call_later(1, self.loop.add_reader, server.fileno(), self._accept, server)

    def _link(self, sock: socket.socket, *, dialled: bool) -> Link:
        probe_s = max(1, round(self._timeout_s / 2))
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(self._timeout_s * 1000))
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, max(probe_s, 30))
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, probe_s)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        link = Link(
            self.loop,
            sock,
            self._message_type,
            self._on_message,
            self._on_close,
            handshake=Handshake(self._secret, dialled=dialled),
            place=self._place,
        )
        self.loop.call_later(self._timeout_s, _demand_proof, link)
        return link


def _demand_proof(link: Link) -> None:
    if not link.proven:
        link.fail("no answer")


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
            self.link = self._endpoint.dial(self.address)
            if self._hello is not None:
                self.link.send(self._hello())

    def _closed(self, link: Link, reason: str) -> None:
        self.problem = reason
        self._pause_s = _REDIAL_S if link.proven else min(self._pause_s * 1.5, _SLOWEST_REDIAL_S)
        self._endpoint.loop.call_later(self._pause_s, self._dial)
