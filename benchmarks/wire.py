"""What the network itself can carry. Run it once on each machine.

First it times bare steps: every machine sends each peer the bytes that a sum of `--size` would, and
then all wait for the last. Nothing is added, checked or committed, and no byte waits for another.
Then every machine floods its peers, and prints what it received. The size of two vectors over that
rate is the wire's time, which a step could reach only if no machine ever waited for another.
"""

import argparse
import os
import socket
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from options import parse_size, positive

BLOCK = 1 << 20
WARMUP = 3
# Left to TCP, a bare step on 64 machines took 2,300 ms in place of 850. See journal/pacing.md.
IN_FLIGHT_BYTES, LEAST_SHARE_BYTES = 4 << 20, 128 << 10


def dial(host: str, port: int, machine: int) -> socket.socket:
    while True:
        with suppress(OSError):
            link = socket.create_connection((host, port))
            link.sendall(machine.to_bytes(2))
            return link
        time.sleep(0.1)


class Mesh:
    """A connection to each peer and one from each, by the peer's place."""

    def __init__(self, hosts: list[str], machine: int, port: int) -> None:
        server = socket.create_server(("", port), backlog=len(hosts))
        peers = [*range(machine + 1, len(hosts)), *range(machine)]
        self.outgoing = {peer: dial(hosts[peer], port, machine) for peer in peers}
        accepted = (server.accept()[0] for _ in peers)
        self.incoming = {int.from_bytes(x.recv(2, socket.MSG_WAITALL)): x for x in accepted}
        for link in *self.outgoing.values(), *self.incoming.values():
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        share = max(IN_FLIGHT_BYTES // len(peers), LEAST_SHARE_BYTES)
        for link in self.outgoing.values():
            link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, share // 2)  # Linux doubles it.
        self._threads = ThreadPoolExecutor(2 * len(peers))
        self._inboxes: dict[int, bytearray] = {}

    def exchange(self, data: bytes) -> None:
        """Sends this to every peer, and receives as much from each."""
        self._inboxes = self._inboxes or {peer: bytearray(len(data)) for peer in self.incoming}
        work = [
            self._threads.submit(link.recv_into, self._inboxes[peer], 0, socket.MSG_WAITALL)
            for peer, link in self.incoming.items()
        ]
        work += [self._threads.submit(link.sendall, data) for link in self.outgoing.values()]
        for each in work:
            each.result()

    def meet(self) -> None:
        """Waits for all machines. These bytes go through machine 0, against the data's flow."""
        if 0 in self.incoming:
            self.incoming[0].sendall(b".")
            self.outgoing[0].recv(1)
            return
        for link in self.outgoing.values():
            link.recv(1)
        for link in self.incoming.values():
            link.sendall(b".")

    def flood(self, seconds: float) -> float:
        """Returns the bytes received in a second. The connections are of no use afterwards."""
        counts = dict.fromkeys(self.incoming, 0)

        def send(link: socket.socket, block: bytes = os.urandom(BLOCK)) -> None:
            with suppress(OSError):
                while True:
                    link.sendall(block)

        def receive(peer: int) -> None:
            block = bytearray(BLOCK)
            with suppress(OSError):
                while received := self.incoming[peer].recv_into(block):
                    counts[peer] += received

        for peer, link in self.outgoing.items():
            link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 * BLOCK)
            threading.Thread(target=send, args=[link], daemon=True).start()
            threading.Thread(target=receive, args=[peer], daemon=True).start()
        time.sleep(1)  # Until the others have begun,
        before = sum(counts.values())
        time.sleep(seconds)
        rate = (sum(counts.values()) - before) / seconds
        time.sleep(1)  # and until they have finished.
        return rate


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", required=True, help="every machine, separated by commas")
    parser.add_argument("--machine", type=int, required=True, help="this one's place among them")
    parser.add_argument("--port", type=int, default=9400)
    parser.add_argument("--size", type=parse_size, default="64MiB", help="of the vector")
    parser.add_argument("--steps", type=positive, default=12, help="timed bare steps")
    parser.add_argument("--seconds", type=float, default=4.0, help="of the flood")
    given = parser.parse_args()
    hosts = given.hosts.split(",")
    mesh, data = Mesh(hosts, given.machine, given.port), os.urandom(2 * given.size // len(hosts))
    times_ms = []
    for _ in range(WARMUP + given.steps):
        began = time.monotonic()
        mesh.exchange(data)
        mesh.meet()
        times_ms.append((time.monotonic() - began) * 1000)
    step_ms, rate = statistics.median(times_ms[WARMUP:]), mesh.flood(given.seconds)
    print(f"bare step p50 {step_ms:.0f} ms; {rate / 1e6:.0f} MB/s received in a flood")


if __name__ == "__main__":
    main()
