"""Whole jobs whose processes reach each other through a relay, which listens or meddles."""

import socket
import struct
import threading
import zlib
from contextlib import suppress

import pytest

from .cluster import SAMESTEP, SECRET, Cluster
from .records import SENT, flipped

pytestmark = pytest.mark.slow

METRIC = 1234.56789
PROGRAM = f"""
import json
import numpy as np
import os, samestep

def marked(pairs):
    return np.tile(np.array({SENT.tolist()}, np.int64), pairs)

state = {{"private-weights": marked(IN_STATE) * (os.environ["RANK"] == "0"), "sums": []}}
vectors = {{f"private-key-{{pairs}}": marked(pairs) for pairs in IN_VECTORS}}
manifest = samestep.Manifest.from_counts([8])
with samestep.join(manifest, seed=0, global_batch=2, steps=STEPS, state=state) as job:
    for step, total in job.map_reduce(lambda part: vectors):
        state["sums"] = np.unique(np.concatenate([total[key] for key in vectors])).tolist()
        step.metrics["private-metric"] = {METRIC}
    with open(f"model-{{job.rank}}.json", "w") as file:
        json.dump([np.unique(state["private-weights"]).tolist(), state["sums"]], file)
"""
MODEL = [sorted(SENT.tolist()), sorted((2 * SENT).tolist())]

STRETCH = 2048
TRICKS = [
    lambda data: flipped(data, 0),
    lambda data: data[STRETCH // 2 :] + data[: STRETCH // 2],
    lambda data: data * 2,
    lambda data: b"",  # This cuts the connection.
]


class Relayed(Cluster):
    """Each process's connections go to the relay, and begin with the port wanted.

    Each of `tricks` is played on one stream, on the stretch after its first `sound_bytes`.
    """

    tricks, sound_bytes = (), 0

    def __init__(self, folder, *, in_state, in_vectors, steps, **options):
        super().__init__(folder, machines=2, **options)
        self.script = folder / "private-script.py"
        settings = f"IN_STATE, IN_VECTORS, STEPS = {in_state, in_vectors, steps}"
        self.script.write_text(settings + PROGRAM)
        self.streams, self.addresses_called = [], set()
        server = self.cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.cleanup.callback(server.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self._accept, args=[server], daemon=True).start()
        self.hook = f"""
import socket
connect = socket.socket.connect
def divert(self, address):
    self.setblocking(True)
    connect(self, {server.getsockname()})
    self.sendall(address[1].to_bytes(2))
    self.setblocking(False)
socket.socket.connect = divert
socket.socket.connect_ex = lambda *arguments: divert(*arguments) or 0
"""
        (folder / "hook/sitecustomize.py").write_text(self.hook)

    def _accept(self, server):
        with suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=[server.accept()[0]], daemon=True).start()

    def _serve(self, near):
        with suppress(OSError), near:
            port = int.from_bytes(near.recv(2, socket.MSG_WAITALL))
            with socket.create_connection(("127.0.0.1", port)) as far:
                self.addresses_called.add(f"127.0.0.1:{port}")
                back = threading.Thread(target=self._copy, args=[far, near], daemon=True)
                back.start()
                self._copy(near, far)
                back.join()

    def _copy(self, source, sink):
        self.streams.append(stream := bytearray())
        with suppress(OSError):
            while data := source.recv(max(self.sound_bytes - len(stream), 0) or 1 << 16):
                stream += data
                sink.sendall(data)
                if len(stream) == self.sound_bytes:
                    stream += (data := source.recv(STRETCH, socket.MSG_WAITALL))
                    if self.tricks and not (data := self.tricks.pop(0)(data)):
                        break
                    sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def test_a_capture_of_every_link_shows_nothing_of_the_job(make):
    job = make(Relayed, in_state=200_000, in_vectors=[1000, 200_000], steps=3)
    result = job.start().result()
    assert result.model == MODEL
    job.spawn("status", [*SAMESTEP, "status", "--json", "--coordinators", ",".join(job.addresses)])
    job.logs(result.digest, "status")
    streams = [bytes(each) for each in job.streams]
    assert len(job.addresses_called) == 5 and sum(map(len, streams)) > 200_000 * SENT.nbytes * 4

    ledger = b"".join(x.read_bytes() for x in job.folder.glob("coordinator-*/**/*") if x.is_file())
    recorded = [b"private-key", b"private-metric", b"private-script", struct.pack(">d", METRIC)]
    assert [each for each in recorded if each not in ledger] == []
    private = [*recorded, b"private-weights", SENT.tobytes(), (2 * SENT).tobytes(), SECRET.encode()]
    assert [each for each in private if any(each in stream for stream in streams)] == []
    # Nor anything else with a pattern, after the protocol's name.
    assert all(len(zlib.compress(each[16:], 1)) > len(each[16:]) for each in streams)


@pytest.mark.parametrize(
    ("in_state", "in_vector", "sound_bytes"),
    [(1, 1000, 8000), (1, 200_000, 100_000), (200_000, 1, 100_000)],
    ids=["a small vector", "a large vector", "the state"],
)
def test_a_relay_that_flips_swaps_repeats_and_cuts_changes_no_bit(
    make, in_state, in_vector, sound_bytes
):
    job = make(Relayed, in_state=in_state, in_vectors=[in_vector], steps=1, coordinators=1)
    job.tricks, job.sound_bytes = list(TRICKS), sound_bytes
    assert job.start().result().model == MODEL
    assert not job.tricks
