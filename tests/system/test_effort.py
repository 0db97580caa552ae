"""A process is at work while it moves bytes over TCP, and only then."""

import socket
import subprocess
import sys
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from samestep.system import effort

PEER = """
import socket, sys
link = socket.create_connection((sys.argv[1], int(sys.argv[2])))
while order := link.recv(1):
    if order == b"s":
        link.sendall(bytes(1_000_000))
    if order == b"r":
        link.recv(1_000_000, socket.MSG_WAITALL)
    link.sendall(b".")
"""


@pytest.mark.parametrize("host", ["127.0.0.1", "::ffff:127.0.0.1"])
def test_a_slow_transfer_is_work_for_the_process_that_makes_it(monkeypatch, host):
    if ":" in host and not socket.has_dualstack_ipv6():
        pytest.skip("no IPv6")
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(effort, "time", clock)
    monkeypatch.setattr(effort, "_CPU_S", 1e9)
    with ExitStack() as stack:
        server = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        links = {}
        for _ in range(2):
            command = sys.executable, "-c", PEER, host, str(server.getsockname()[1])
            peer = stack.enter_context(subprocess.Popen(command, process_group=0))
            links[peer.pid] = stack.enter_context(server.accept()[0])
        (mover, link), (_, other) = links.items()
        efforts = effort.Efforts(lambda: set(links))

        def at_work_after(seconds, link, request=b".", answer=0):
            link.sendall(request)
            assert link.recv(answer + 1, socket.MSG_WAITALL).endswith(b".")
            link.sendall(b".")  # This also acknowledges the answer.
            assert link.recv(1) == b"."
            clock.now += seconds
            return {pid for pid in links if efforts.is_at_work(pid)}

        at_work_after(0, other)
        assert at_work_after(100_000, link) == set()
        assert at_work_after(5, link, b"s", 1_000_000) == {mover}
        assert at_work_after(5, link) == set()
        assert at_work_after(5, link, b"r" + bytes(1_000_000)) == {mover}
        assert at_work_after(20, link, b"s", 1_000_000) == set()
