"""Hundreds of launchers that wait for a leader must leave the coordinators time to elect one."""

import asyncio
from contextlib import closing

import pytest

from samestep import client


@pytest.mark.parametrize(("crowd", "longest_s"), [(1, 0.2), (20, 0.2), (500, 5.0)])
def test_the_larger_the_crowd_the_rarer_a_clients_repeats(monkeypatch, crowd, longest_s):
    pauses = []

    async def wait(self, done, timeout_s):
        pauses.append(timeout_s)

    async def ask():
        with closing(client.Client([], b"", crowd)) as asker:
            await asker._ask(object(), lambda: len(pauses) == 10, 60)

    monkeypatch.setattr(client.Client, "_until", wait)
    asyncio.run(ask())
    assert (min(pauses), max(pauses)) == (longest_s / 4, longest_s)
