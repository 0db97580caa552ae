"""Coordinators and agents started by hand, and what strangers get from their ports."""

import os
import random
import signal
import struct
from contextlib import suppress
from urllib.request import ProxyHandler, build_opener

import pytest
from prometheus_client.parser import text_string_to_metric_families

from samestep.client import Target
from samestep.core.messages.agents import StopRequest
from samestep.transport import frames
from samestep.transport.handshake import Handshake
from tests.faults.records import flipped, sealed


class Cluster:
    def __init__(self, shell, coordinators):
        shell.environment["SAMESTEP_SECRET"] = shell.secret
        self.addresses = [shell.address() for _ in range(coordinators)]
        self.flag = f"--coordinators={','.join(self.addresses)}"
        self.target = Target(None, tuple(self.addresses), shell.secret.encode())
        self.coordinators = [
            shell.start("coordinator", self.flag, "--listen", address, "--dir", f"c{number}")
            for number, address in enumerate(self.addresses)
        ]

    def end(self):
        for coordinator in self.coordinators:
            coordinator.signal(signal.SIGTERM)
        for coordinator in self.coordinators:
            assert "Traceback" not in coordinator.ends_with(0).err


def prove(connection, secret):
    handshake = Handshake(secret, dialled=True)
    connection.sendall(handshake.challenge)
    while handshake.wanted:
        connection.sendall(handshake.feed(connection.recv(handshake.wanted)))
    return handshake.ciphers()[0]


def heard_until_closed(connection, data):
    heard = b""
    with suppress(ConnectionError):
        connection.sendall(data)
        while more := connection.recv(4096):
            heard += more
    return heard


def samples(text):
    families = text_string_to_metric_families(text)
    return {(it.name, *it.labels.values()): it.value for each in families for it in each.samples}


def test_bad_bytes_and_wrong_secrets_cost_only_the_connection(shell):
    cluster = Cluster(shell, 1)
    agent = shell.start("agent", cluster.flag, "--dir", "a", shell.script, "--gate", "open")
    before = shell.status_when(lambda now: now.committed_steps == 10, cluster.target)
    garbage = random.Random(1).randbytes(100_000)
    stop = frames.encode(StopRequest())
    for address in cluster.addresses[0], before.agents[0].address:
        assert len(heard_until_closed(shell.connect(address), garbage)) <= 80  # The handshake.
        for frame in (
            garbage,
            struct.pack("<IIQ", 2**32 - 1, 0, 0),
            struct.pack("<IIQ", 1, 2**32 - 1, 0),
            frames.encode(["no such message"]),
            frames.encode(["ResizeRequest", "many"]),
        ):
            cipher = prove(connection := shell.connect(address), shell.secret.encode())
            heard_until_closed(connection, frame if frame is garbage else sealed(cipher, frame))
        for spoil in lambda _: stop * 2, lambda records: flipped(records, -33):
            cipher = prove(connection := shell.connect(address), shell.secret.encode())
            assert not heard_until_closed(connection, spoil(sealed(cipher, stop)))

    wrong = {"SAMESTEP_SECRET": "another secret that is long enough"}
    refused = shell.run("stop", cluster.flag, "--timeout", 1, env=wrong, code=69)
    assert "different secret" in refused.err
    assert shell.status_when(lambda _: True, cluster.target).view == before.view
    (shell.folder / "open").touch()
    assert f"total {shell.total}," in agent.ends_with(0).out
    cluster.end()


@pytest.mark.slow
def test_a_flood_of_idle_connections_gets_a_small_share_of_the_descriptors(shell):
    limited = "prlimit", "--nofile=256:256", *shell.program
    line = "run", "--dir", "run", "--coordinators", 1, shell.script, "--gate", "open"
    job = shell.start(*line, program=limited)
    before = shell.status_when(lambda now: now.committed_steps == 10)
    for process in before.coordinators[0], before.agents[0]:
        flood = [shell.connect(process.address) for _ in range(300)]
        assert flood[-1].recv(1)  # So all have been accepted.
        assert len(os.listdir(f"/proc/{process.pid}/fd")) < 128
    (shell.folder / "open").touch()
    job.ends_with(0)
    assert f"total {shell.total}," in job.out and "open files" not in job.err


@pytest.mark.slow
def test_status_metrics_and_stop_by_address(shell):
    cluster = Cluster(shell, 3)
    agent = shell.start("agent", cluster.flag, "--dir", "a", "--workers", 2, *shell.endless)
    exporter = shell.start("metrics", cluster.flag, "--listen", "127.0.0.1:0")
    watcher = shell.start("status", cluster.flag, "--watch", "--json")
    shell.status_when(lambda now: now.committed_steps > 2, cluster.target)

    status = shell.run("status", cluster.flag, "--json").json
    (leader,) = (each for each in status["coordinators"] if each["leader"])
    place = cluster.addresses.index(leader["address"])
    assert leader["pid"] == cluster.coordinators[place].process.pid
    assert leader["dir"] == str(shell.folder / f"c{place}")
    assert [each["pid"] for each in status["agents"]] == [agent.process.pid]
    assert [each["rank"] for each in status["workers"]] == [0, 1]
    assert status["step_time_s"].keys() == {"read", "compute", "wait", "reduce", "commit"}

    url = shell.until(lambda: exporter.out).split()[1]
    with build_opener(ProxyHandler({})).open(url) as response:
        scraped = samples(response.read().decode())
    assert scraped[("samestep_committed_steps_total",)] >= status["committed_steps"]
    assert scraped[("samestep_world_size",)] == 2
    assert scraped["samestep_state", "running"] == 1
    assert ("samestep_result", "ids") in scraped
    exporter.signal(signal.SIGINT)
    exporter.ends_with(130)

    assert "stopped" in shell.run("stop", cluster.flag).out
    agent.ends_with(75)
    assert '"state":"stopped"' in watcher.ends_with(0).out.splitlines()[-1]
    cluster.end()


@pytest.mark.slow
def test_a_leader_without_a_majority_tells_nothing(shell):
    cluster = Cluster(shell, 3)
    status = shell.until(lambda: cluster.target.status(60))
    pairs = zip(cluster.coordinators, status.coordinators, strict=True)
    followers = [command for command, one in pairs if not one.leader]
    for follower in followers:
        follower.signal(signal.SIGSTOP)
    told = shell.run("status", cluster.flag, "--json", "--timeout", 2, code=69).json
    assert told["state"] == "unavailable"
    assert sum(each["pid"] is not None for each in told["coordinators"]) == 1
    assert samples(shell.run("metrics", cluster.flag).out)["samestep_state", "unavailable"] == 1
    for follower in followers:
        follower.signal(signal.SIGCONT)
    assert cluster.target.status(60).committed_steps == 0
    told = shell.run("stop", cluster.flag, "--json", "--timeout", 3).json
    assert (told["state"], told["run"], told["run_is_open"]) == ("stopped", 1, False)
    cluster.end()
