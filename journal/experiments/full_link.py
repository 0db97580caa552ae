"""A job in two network namespaces, with a capped or a far link between them. It needs root.

    python journal/experiments/full_link.py --mbit 25
    python journal/experiments/full_link.py --mbit 5 --mib 2 --queue "limit 100k"
    python journal/experiments/full_link.py --mbit 0 --round-trip-ms 30 --agents 4 --mtu 60000

The queue is in a third namespace, so that a sender cannot see it. `delay.c` makes the round trip.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

WORKER = """
import sys, time, numpy as np, samestep
mib, steps = map(int, sys.argv[1:])
bits = np.random.default_rng(0).integers(1 << 32, size=mib << 18, dtype=np.uint32) & 0xBFFFFFFF
manifest, began = samestep.Manifest.from_counts([1000 * steps]), time.time()
with samestep.join(manifest, seed=1, global_batch=1000, state=None) as job:
    for step, _ in job.map_reduce(lambda part: {"g": np.roll(bits, part.slot).view("f4")}):
        if step.rank == 0:
            print(f"step {step.number}: {time.time() - began:.2f} s", flush=True)
        began = time.time()
"""


class Namespaces(ExitStack):
    """Whatever is started here is killed at the end."""

    def spawn(self, pid, *command, **options):
        enter = ["nsenter", f"--net=/proc/{pid}/ns/net"] if pid else []
        process = subprocess.Popen([*enter, *command], **options)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def new(self):
        pid = self.spawn(None, "unshare", "--net", "cat", stdin=subprocess.PIPE).pid
        while os.readlink(f"/proc/{pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        return pid

    def run(self, pid, *commands):
        for command in commands:
            assert not self.spawn(pid, *command.split()).wait(), command

    def cable(self, hub, name, mtu, address):
        """A new namespace with this address. The cable's other end is `name`, in `hub`."""
        pid = self.new()
        peer = f"peer name eth0 mtu {mtu} netns {pid}"
        self.run(hub, f"ip link add {name} mtu {mtu} up type veth {peer}")
        self.run(pid, "ip link set lo up", "ip link set eth0 up")
        self.run(pid, f"ip addr add {address}/24 dev eth0")
        return pid


def main(given, spaces, folder):
    hub = spaces.new()
    zones = [spaces.cable(hub, f"v{n}", given.mtu, f"10.0.0.{n}") for n in (1, 2)]
    spaces.run(hub, *(f"ip link add name b{n} up type bridge" for n in (1, 2)))
    if given.round_trip_ms:
        source, relay = Path(__file__).with_name("delay.c"), f"{folder}/delay"
        subprocess.run(["cc", "-O2", source, "-o", relay, "-lpthread"], check=True)
        half = str(given.round_trip_ms / 2)
        spaces.spawn(hub, relay, half, stdout=subprocess.PIPE).stdout.readline()
        for n in 1, 2:
            spaces.run(hub, f"ip link set t{n} mtu {given.mtu} txqueuelen 20000 up master b{n}")
    spaces.run(
        hub, "ip link set v1 master b1", f"ip link set v2 master b{1 + bool(given.round_trip_ms)}"
    )
    if given.mbit:
        cap = f"root tbf rate {given.mbit}mbit burst 128k {given.queue}"
        spaces.run(hub, *(f"tc qdisc add dev v{n} {cap}" for n in (1, 2)))
    os.environ |= {"SAMESTEP_SECRET": os.urandom(16).hex(), "OPENBLAS_NUM_THREADS": "1"}
    addresses = ["10.0.0.1:7000", "10.0.0.1:7001", "10.0.0.2:7002"]
    samestep, shared = (sys.executable, "-m", "samestep"), f"--coordinators={','.join(addresses)}"
    for pid, address in zip([zones[0], *zones], addresses, strict=True):
        own = f"--listen={address}", f"--dir={folder}/{address}"
        spaces.spawn(pid, *samestep, "coordinator", shared, "--verbose", *own)
    (script := Path(folder, "worker.py")).write_text(WORKER)
    agent = *samestep, "agent", shared, "--workers=1", f"--machines={2 * given.agents}"
    work = script, str(given.mib), str(given.steps)
    agents = [
        spaces.spawn(pid, *agent, f"--dir={folder}/{number:03}", *work)
        for number, pid in enumerate(sorted(zones * given.agents))
    ]
    for each in agents:
        each.wait()
    sent = re.search(r"eth0:(?: +\d+){8} +(\d+)", Path(f"/proc/{zones[0]}/net/dev").read_text())
    print(f"sent across, in vectors a step: {int(sent[1]) / given.steps / (given.mib << 20):.1f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"agents": 8, "mbit": 25, "mib": 8, "steps": 3, "mtu": 1500, "round-trip-ms": 0.0}
    for name, default in (defaults | {"queue": "latency 100ms"}).items():
        parser.add_argument(f"--{name}", default=default, type=type(default))
    with tempfile.TemporaryDirectory() as scratch, Namespaces() as namespaces:
        main(parser.parse_args(), namespaces, scratch)
