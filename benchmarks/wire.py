"""What the network itself can carry: every machine floods its peers, and prints what it received.

Run it once on each machine. With `--peers 1` each sends only to the next, as a ring does.
"""

import argparse
import socket
import threading
import time
from contextlib import suppress

BLOCK = 1 << 20


def flood(host: str, port: int) -> None:
    block = bytes(BLOCK)
    while True:
        with suppress(OSError), socket.create_connection((host, port)) as link:
            while True:
                link.sendall(block)
        time.sleep(0.1)


def drain(link: socket.socket, counts: list[int], index: int) -> None:
    block = bytearray(BLOCK)
    with suppress(OSError):
        while received := link.recv_into(block):
            counts[index] += received


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", required=True, help="every machine, separated by commas")
    parser.add_argument("--machine", type=int, required=True, help="this one's place among them")
    parser.add_argument("--port", type=int, default=29400)
    parser.add_argument("--peers", type=int, help="how many to send to; all by default")
    parser.add_argument("--seconds", type=float, default=4.0)
    given = parser.parse_args()
    hosts = given.hosts.split(",")
    counts = [0] * (given.peers or len(hosts) - 1)
    server = socket.create_server(("", given.port), backlog=len(hosts))
    for turn in range(len(counts)):
        peer = hosts[(given.machine + 1 + turn) % len(hosts)]
        threading.Thread(target=flood, args=(peer, given.port), daemon=True).start()
    for turn in range(len(counts)):
        threading.Thread(target=drain, args=(server.accept()[0], counts, turn), daemon=True).start()
    time.sleep(2)  # Until the others have begun,
    before = sum(counts)
    time.sleep(given.seconds)
    print(f"{(sum(counts) - before) / given.seconds / 1e6:.0f} MB/s received")
    time.sleep(2)  # and until they have finished.


if __name__ == "__main__":
    main()
