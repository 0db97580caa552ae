"""A whole job whose machines reach each other through a relay that forges checksums."""

import socket
import threading
from contextlib import suppress

import numpy as np
import pytest

from samestep.core.reduce.arithmetic import checksum

from .cluster import Cluster

pytestmark = pytest.mark.slow

GOLDEN = 0x9E3779B97F4A7C15  # The checksum adds one more of these to each word than to the last.
SENT = np.array([0x1111_2222_3333_4444, 0x0555_6666_7777_8888], np.uint64)
FORGED = np.array([int(SENT[1]) + GOLDEN, (int(SENT[0]) - GOLDEN) % 2**64], np.uint64)

PROGRAM = f"""
import json
import numpy as np
import samestep

marked = np.tile(np.array({SENT.tolist()}, np.int64), PAIRS)
state = {{"total": marked.copy() if IN_STATE else np.zeros_like(marked)}}
vector = marked * (not IN_STATE)
manifest = samestep.Manifest.from_counts([8])
with samestep.join(manifest, seed=0, global_batch=2, steps=1, state=state) as job:
    for step, total in job.map_reduce(lambda part: {{"vector": vector}}):
        state["total"] += total["vector"]
    with open(f"model-{{job.rank}}.json", "w") as file:
        json.dump(np.unique(state["total"]).tolist(), file)
"""


class Relayed(Cluster):
    """Each agent's connections to other agents go to the relay, and begin with the port wanted."""

    def __init__(self, folder, **options):
        super().__init__(folder, **options)
        self.has_forged = False
        server = self.cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.cleanup.callback(server.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self._accept, args=[server], daemon=True).start()
        self.hook = f"""
import socket
connect = socket.socket.connect
def divert(self, address):
    if "{{}}:{{}}".format(*address) in {self.addresses}:
        return connect(self, address)
    self.setblocking(True)
    connect(self, {server.getsockname()})
    self.sendall(address[1].to_bytes(2))
    self.setblocking(False)
socket.socket.connect = divert
socket.socket.connect_ex = lambda *arguments: divert(*arguments) or 0
"""
        (folder / "hook/sitecustomize.py").write_text(self.hook)

    def prefix_for(self, name):
        return super().prefix_for(name) if name.startswith("agent") else []

    def _accept(self, server):
        with suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=[server.accept()[0]], daemon=True).start()

    def _serve(self, near):
        with suppress(OSError), near:
            port = int.from_bytes(near.recv(2, socket.MSG_WAITALL))
            with socket.create_connection(("127.0.0.1", port)) as far:
                back = threading.Thread(target=self._copy, args=[far, near], daemon=True)
                back.start()
                self._copy(near, far)
                back.join()

    def _copy(self, source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if not self.has_forged and SENT.tobytes() in data:
                    self.has_forged = True
                    data = data.replace(SENT.tobytes(), FORGED.tobytes(), 1)
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize(
    ("pairs", "in_state"),
    [(1000, False), (200_000, False), (200_000, True)],
    ids=["a small vector", "a large vector", "the state"],
)
def test_a_relay_that_keeps_the_checksum_right_changes_no_bit(make, pairs, in_state):
    assert checksum(SENT) == checksum(FORGED)
    job = make(Relayed, machines=2, coordinators=1)
    job.script = job.folder / "marked.py"
    job.script.write_text(f"PAIRS, IN_STATE = {pairs}, {in_state}\n{PROGRAM}")
    assert job.start().result().model == sorted((SENT * (1 if in_state else 2)).tolist())
    assert job.has_forged
