"""What someone without the secret can still do. Each reason names the file in journal/bugs."""

import asyncio
import socket
from contextlib import suppress

import numpy as np
import pytest

from samestep.core.reduce.arithmetic import checksum
from samestep.transport import frames, lobby
from samestep.transport.seal import Seal
from samestep.transport.tcp import Endpoint

GOLDEN = 0x9E3779B97F4A7C15  # The checksum adds one more of these to each word than to the last.


@pytest.mark.xfail(reason="relay-alters-vectors", strict=True, raises=AssertionError)
def test_a_relay_cannot_alter_a_payload_whose_checksum_bears_the_code():
    sent = np.array([1, 2], np.uint64)
    altered = np.array([2 + GOLDEN, (1 - GOLDEN) % 2**64], np.uint64)
    frame = frames.sealed(frames.encode(checksum(sent), sent.nbytes), Seal(b"key"))
    reader = frames.Parser(int, lambda _, size: np.empty(size, np.uint8).data)
    reader.seal = Seal(b"key")
    with suppress(frames.BadFrame):
        ((announced, payload),) = reader.feed(frame + altered.tobytes())
        assert checksum(payload) != announced


@pytest.mark.xfail(reason="flood-delays-start", strict=True, raises=TimeoutError)
def test_the_jobs_own_connection_does_not_wait_for_strangers_to_have_had_their_time(monkeypatch):
    for name, value in ("_MOST", 2), ("_LEAST_STAY_S", 3600), ("PROOF_S", 3600):
        monkeypatch.setattr(lobby, name, value)

    async def main():
        loop, heard = asyncio.get_running_loop(), asyncio.Event()
        endpoint = Endpoint(loop, b"secret", str, lambda *_: heard.set(), print, timeout_s=3600)
        with endpoint.listen("127.0.0.1:0") as server:
            address = server.getsockname()
            with socket.create_connection(address), socket.create_connection(address):
                endpoint.dial("{}:{}".format(*address)).send("hello")
                await asyncio.wait_for(heard.wait(), 0.5)

    asyncio.run(main())
