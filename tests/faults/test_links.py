"""Faults that are too narrow to aim at a whole job, so they are aimed at one link."""

import asyncio
import select
import socket
import threading

import pytest

from samestep.transport.frames import encode
from samestep.transport.link import Link
from samestep.transport.tcp import Endpoint, RedialingLink
from samestep.transport.watch import Watched


def test_a_reset_behind_unread_frames_still_closes_the_link():
    ours, theirs = socket.socketpair()
    ours.send(b"closing with this unread makes a reset")
    frames = [f"{number:1000}" for number in range(50)]  # More than one read takes.
    theirs.sendall(b"".join(map(encode, frames)))
    theirs.close()
    poller = select.poll()
    poller.register(ours)
    assert poller.poll()[0][1] & select.POLLERR

    async def main():
        loop, heard = asyncio.get_running_loop(), []
        closed = loop.create_future()
        link = Link(
            loop,
            ours,
            str,
            lambda _link, message, _payload: heard.append(message),
            lambda _link, reason: closed.set_result(reason),
        )
        await asyncio.wait_for(closed, 20)
        assert link.closed
        return heard

    assert asyncio.run(main()) == frames


def test_a_peer_is_redialled_by_name_off_the_loop_and_found_when_it_appears(monkeypatch):
    askers = []

    def name_server(host):
        if host != "peer.invalid":
            return host
        askers.append(threading.current_thread())
        if len(askers) < 3:
            raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
        return "127.0.0.1"

    async def main():
        loop = asyncio.get_running_loop()
        heard = loop.create_future()
        peer = Endpoint(loop, b"secret", str, lambda _, text, __: heard.set_result(text), print)
        with peer.listen("127.0.0.1:0") as server:
            address = f"peer.invalid:{server.getsockname()[1]}"
            line = RedialingLink(loop, address, b"secret", str, print, hello=lambda: "hello")
            assert await asyncio.wait_for(heard, 20) == "hello"
            assert line.problem == "Name or service not known"
            line.close()

    monkeypatch.setattr(socket, "gethostbyname", name_server)
    asyncio.run(main())
    assert threading.current_thread() not in askers[1:]


@pytest.mark.parametrize(("way_is_open", "least_looks"), [(False, 20), (True, 60)])
def test_a_stuck_connection_gets_more_time_only_while_new_ones_get_through(
    way_is_open, least_looks
):
    with socket.create_server(("127.0.0.1", 0)) as server:
        way = server.getsockname()
        with socket.create_connection(way) as stuck, server.accept()[0]:
            if not way_is_open:
                server.close()
            watched = Watched(stuck, print, way, awaits_answer=lambda: True)
            looks = next(looks for looks in range(1, 1000) if watched.look())
            watched.end_tests()
    assert least_looks <= looks < least_looks + 20
