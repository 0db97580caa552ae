"""A receiver that takes nothing in shows how much its sender lets loose."""

import socket
from contextlib import suppress

from samestep.transport.flow import limit_in_flight


def bytes_let_loose(limit):
    with socket.socket() as server, socket.socket() as sender:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        server.bind(("127.0.0.1", 0))
        server.listen()
        sender.connect(server.getsockname())
        sender.setblocking(False)
        sent, before = 0, sender.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)
        limit_in_flight(sender, limit)
        changed = sender.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) != before
        with suppress(BlockingIOError):
            while True:
                sent += sender.send(bytes(4096))
        return sent, changed


def test_a_limited_link_holds_back_what_its_peer_has_not_acknowledged():
    sent, changed = bytes_let_loose(128 << 10)
    assert changed
    assert 32 << 10 < sent <= 160 << 10


def test_a_limit_that_the_system_would_lower_is_not_set():
    _, changed = bytes_let_loose(2**31 - 2)
    assert not changed
