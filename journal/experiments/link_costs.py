"""What an event loop's link costs, at both ends together. It runs on 0.4.0 too."""

import asyncio
import time

import numpy as np

from samestep.transport.tcp import Endpoint


async def main():
    heard = asyncio.Queue()
    endpoint = Endpoint(
        asyncio.get_running_loop(),
        b"secret",
        str,
        lambda *_: heard.put_nowait(None),
        print,
        place=lambda _, size: np.empty(size, np.uint8).data,
    )
    address = "{}:{}".format(*endpoint.listen("127.0.0.1:0").getsockname())
    link, piece = endpoint.dial(address), memoryview(bytes(range(256)) * 4096)
    for name, rounds, batch, send in [
        ("a connection", 200, 1, lambda: endpoint.dial(address).send("")),
        ("a frame of 100 B", 20_000, 1, lambda: link.send("x" * 100)),
        ("a payload of 1 MiB", 20, 64, lambda: link.send("", piece)),
    ]:
        began = time.process_time()
        for _ in range(rounds):
            for _ in range(batch):
                send()
            for _ in range(batch):
                await heard.get()
        print(f"{name}: {(time.process_time() - began) / rounds / batch * 1e6:.0f} µs", end=", ")
    print()


asyncio.run(main())
