"""Blocks are lost and late while rank 0's state spreads. The kernel counts the bytes.

Half of the state is the same on every rank, and must not travel. Of the rest, a fault may cost what
was on its way, and no more.
"""

import signal
import sys
import time
from pathlib import Path

import psutil

from . import network
from .cluster import PATIENCE_S, Cluster, send

MIB = 48  # Of each half.


def sent_mib(node):
    port = "port" + node.host.address.rpartition(".")[2]
    return psutil.net_io_counters(pernic=True)[port].bytes_recv / 2**20


def wait(what, condition):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, f"hung awaiting {what}"
        time.sleep(0.01)


def main(folder):
    network.isolate(__spec__.name)
    shape = {"coordinators": 1, "workers": [1] * 4, "machines": 4, "shared_checkpoints": False}
    cluster = Cluster(folder, options=["--no-self-test"], **shape)
    cluster.program, cluster.steps = [Path(__file__).with_name("spread_worker.py"), folder, MIB], 2
    for agent in cluster.agents:
        agent.host.cap(100)
    cluster.revive(cluster.nodes)

    def copies():
        return sum(map(sent_mib, cluster.agents)) / (3 * MIB)

    def is_in_view(number):
        return lambda: f"view {number} " in cluster.coordinators[0].log.read_text()

    wait("blocks", lambda: copies() > 0.4)
    victim = min(cluster.agents, key=sent_mib)
    victim.host.block("cut", [each.host for each in cluster.agents], "reject with tcp reset")
    wait("a new view", is_in_view(2))
    victim.host.unblock("cut")
    wait("more blocks", lambda: copies() > 0.7)
    pid = next(folder.glob("before-2-*")).name.rpartition("-")[2]
    psutil.Process(int(pid)).kill()
    wait("another view", is_in_view(3))
    send(paused := victim.family(), signal.SIGSTOP)
    assert len(list(folder.glob("after-*"))) < 4, "the faults came too late"
    time.sleep(1)
    send(paused, signal.SIGCONT)
    cluster.wait_for_finish()

    (first,) = folder.glob("before-0-*")
    assert [each.read_text() for each in folder.glob("after-*")] == [first.read_text()] * 4
    print(f"each machine got {copies():.2f} times what it lacked")
    assert 1 < copies() < 1.7  # It would be 2 with the other half, and 2.1 if copies started over.


main(Path(sys.argv[1]))
