"""Faults that are too narrow to aim at a whole job, so they are aimed at one link."""

import asyncio
import select
import socket
import threading
from unittest.mock import Mock

import pytest

from samestep.agent.network import TcpNetwork
from samestep.core.entries import Machine, Policy, StateSource, View
from samestep.core.messages.following import FetchSoon
from samestep.core.messages.peers import BetweenAgents
from samestep.transport import watch
from samestep.transport.flow import Flow, flow_of, swap_congestion_control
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


@pytest.mark.parametrize(
    ("second_view", "is_kept"),
    [
        ({"planned": True}, True),
        ({"machines": (1, 2)}, True),
        ({}, False),  # Nothing else explains the fault.
        ({"planned": True, "start": 5}, False),
        ({"planned": True, "number": 3}, False),
        ({"planned": True, "behind": (1,)}, False),
        ({"planned": True, "behind": (2,)}, False),
        ({"planned": True, "machines": (1, 3)}, False),
    ],
)
def test_a_connection_that_looks_sound_is_kept_only_if_it_cannot_have_ended_the_view(
    second_view, is_kept
):
    async def main():
        loop, links = asyncio.get_running_loop(), asyncio.Queue()

        def hear(link, message, _payload):
            if isinstance(message, FetchSoon):
                links.put_nowait(link)

        def enter(number=2, machines=(1, 2, 3), start=6, **rest):
            seated = tuple(Machine(each, address, 1, "") for each in machines)
            network.enter(
                View(number, seated, start, StateSource.LIVE, None, (), (), (), "", 0, **rest)
            )

        async def send():
            network.to_peer(Machine(2, address, 1, ""), FetchSoon(1))
            return await asyncio.wait_for(links.get(), 60)

        network = TcpNetwork(loop, [], b"secret", "127.0.0.1:0", Policy(2), Mock())
        network.connect(Mock(), Mock(id=1), Mock())
        with Endpoint(loop, b"secret", BetweenAgents, hear, print).listen("127.0.0.1:0") as server:
            address = f"127.0.0.1:{server.getsockname()[1]}"
            enter(1, start=5)
            used = [await send(), await send()]
            enter(**second_view)
            used += [await send(), await send()]
            for number in 3, 4:  # The first of these has no use for the connection.
                enter(number, start=10 + number, planned=True)
            used.append(await send())
        network.close()
        return used

    first, second, third, fourth, last = asyncio.run(main())
    assert first is second and third is fourth is not last
    assert (second is third) == is_kept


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
            looks = 1
            while not watched.look():
                looks += 1
                while way_is_open and any(flow_of(each).waiting for each in watched._tests):
                    pass
            watched.end_tests()
    assert least_looks <= looks < least_looks + 20


def test_a_connection_uses_reno_only_while_it_loses_much(monkeypatch):
    flows, names = [Flow()], [b"bbr"]

    def swap(_sock, name):
        names.append(name)
        return names[-2]

    def after(sent, resent):
        last = flows[-1]
        flows.append(Flow(False, 0, 0, last.sent_packets + sent, last.resent_packets + resent))
        watched.look()
        return names[-1]

    monkeypatch.setattr(watch, "flow_of", lambda _: flows[-1])
    monkeypatch.setattr(watch, "swap_congestion_control", swap)
    watched = Watched(None, print)
    assert [after(4, 2), after(100, 3), after(100, 20)] == [b"bbr", b"bbr", b"reno"]
    assert {after(100, turn % 10 == 0) for turn in range(51)} == {b"reno"}
    assert [after(100, 0) for _ in range(20)] == [b"reno"] * 15 + [b"bbr"] * 5


def test_the_kernels_counters_are_read_from_the_right_places():
    with socket.create_server(("127.0.0.1", 0)) as server:
        ours = socket.create_connection(server.getsockname())
        with ours, server.accept()[0] as theirs:
            ours.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            before = flow_of(ours)
            for _ in range(50):
                ours.sendall(bytes(100))
                theirs.sendall(theirs.recv(100))
                ours.recv(100)
            flow = flow_of(ours)
            usual = swap_congestion_control(ours, b"reno")
            assert swap_congestion_control(ours, usual).rstrip(b"\0") == b"reno"
    assert not flow.waiting and flow.acknowledged_bytes - before.acknowledged_bytes == 5000
    assert flow.sent_packets - flow.resent_packets == 50
    assert flow.delivered - before.delivered >= 5050
    assert 0 < flow.round_trip_s < 1 and 0 <= flow.wire_s < 60
