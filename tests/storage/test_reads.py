"""A read is judged by its progress. The test moves the loop's clock."""

import asyncio
import gc
import threading
import weakref

import pytest

from samestep.agent.shelf import Shelf
from samestep.storage.checkpoints import Checkpoints

PATIENCE_S = 100


@pytest.mark.parametrize("moves", [True, False])
def test_a_read_is_given_up_only_if_nothing_comes(tmp_path, moves):
    async def main():
        loop, now, may_end = asyncio.get_running_loop(), [0.0], threading.Event()
        loop.time = lambda: now[0]
        shelf, outcome = Shelf(loop, Checkpoints([tmp_path]), PATIENCE_S), loop.create_future()
        shelf.read((1, 1), lambda _: may_end.wait(), outcome.set_result, store := shelf.watched())
        for _ in range(10 * PATIENCE_S):
            now[0] += 1
            store.traffic.moved += moves
            await asyncio.sleep(0)
        may_end.set()
        return await outcome

    assert asyncio.run(main()) is (moves or None)


def test_what_a_read_refers_to_is_freed_without_the_collector(tmp_path):
    """An agent makes no full collection within a step, and a restore's blocks are gigabytes."""

    class Buffer:
        def read(self, _store):
            return True

    async def read():
        loop, buffer = asyncio.get_running_loop(), Buffer()
        shelf, outcome = Shelf(loop, Checkpoints([tmp_path]), 60), loop.create_future()
        shelf.read((1, 1), buffer.read, outcome.set_result)
        left, buffer = weakref.ref(buffer), None
        assert await outcome
        while left() is not None:
            await asyncio.sleep(0.01)

    gc.disable()
    try:
        asyncio.run(asyncio.wait_for(read(), 30))
    finally:
        gc.enable()
