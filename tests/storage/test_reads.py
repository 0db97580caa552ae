"""A read is judged by its progress. The test moves the loop's clock."""

import asyncio
import threading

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
