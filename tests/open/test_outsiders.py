"""What someone without the secret can still do. Each reason names the file in journal/bugs."""

import asyncio
import socket

import pytest

from samestep.transport import lobby
from samestep.transport.tcp import Endpoint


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
