"""What a leader sends to many at once costs it little, however large the job is."""

import asyncio
import socket

import pytest
from replicas import until

from samestep.coordinator.status import recorded
from samestep.coordinator.watchers import Watchers
from samestep.core.entries import Machine, StateSource, View, digest_of
from samestep.core.messages.status import Report, StatusRequest
from samestep.protocol.history import History
from samestep.transport import frames
from samestep.transport.link import Link


def test_clients_that_wait_together_share_one_status_however_often_they_ask(monkeypatch):
    described, reports = [], []

    def describe(_leader, *, with_workers):
        described.append(with_workers)
        return recorded(History())

    async def main():
        loop, links = asyncio.get_running_loop(), []
        watchers = Watchers(loop, "leader:1", object)
        for serial in range(20):
            ours, theirs = socket.socketpair()
            links.append(Link(loop, theirs, Report, lambda _, it, __: reports.append(it), print))
            links.append(Link(loop, ours, Report, print, print))
            for _ in range(5):
                watchers.add(links[-1], StatusRequest(serial, True))
        await until(lambda: len(reports) == 20)
        for link in links:
            link.close()

    monkeypatch.setattr("samestep.coordinator.watchers.live", describe)
    asyncio.run(main())
    assert described == [True]
    assert sorted(report.serial for report in reports) == list(range(20))
    assert all(report.status == recorded(History()) for report in reports)


def large_view():
    hosts = [f"10.1.{number // 250}.{number % 250}" for number in range(1000)]
    machines = tuple(Machine(digest_of(it) >> 1, f"{it}:7000", 8, f"{it}:/run") for it in hosts)
    return View(2, machines, 5, StateSource.LIVE, None, machines, (), (), "", 0)


def test_a_large_view_travels_in_a_fifth_of_its_bytes():
    frame = frames.encode_compactly(large_view())
    assert len(frame) < len(frames.encode(large_view())) / 5
    assert frames.Parser(View).feed(frame) == [(large_view(), None)]


def test_a_message_that_expands_past_the_limit_is_refused(monkeypatch):
    frame = frames.encode_compactly(large_view())
    monkeypatch.setattr(frames, "MAX_MESSAGE_BYTES", len(frame))
    with pytest.raises(frames.BadFrame):
        frames.Parser(View).feed(frame)
