"""The arena gives no byte to two users, takes no page twice, and gives up what it is told to."""

import asyncio
import os
import random
import socket
import threading
from collections import deque
from unittest.mock import Mock

import numpy as np
import pytest

from samestep.agent.worker_link import WorkerLink
from samestep.core.messages.shards import Room
from samestep.core.shards.extents import Extents
from samestep.transport.arena import Arena
from samestep.transport.array_lender import ArrayLender
from samestep.transport.memory import extent_of, writable

MIB = 1 << 20


@pytest.fixture
def loop():
    loop = asyncio.new_event_loop()
    yield loop
    loop.close()


def settle(loop):
    loop.run_until_complete(asyncio.sleep(0))
    loop.run_until_complete(loop.shutdown_default_executor())


def place(array):
    region, start, _ = extent_of(array)
    return region.id, start


@pytest.mark.parametrize("seed", range(5))
def test_extents_never_overlap_and_join_up_again(seed):
    draws, extents, taken, used = random.Random(seed), Extents(), [], np.zeros((3, 200), bool)
    for slab in range(3):
        extents.add_slab(slab, 200)
    for _ in range(2000):
        if taken and draws.random() < 0.45:
            extents.give_back(each := taken.pop(draws.randrange(len(taken))))
            used[each.slab, each.start : each.start + each.size] = False
        elif each := extents.take(size := draws.randint(1, 40)):
            stretch = used[each.slab, each.start : each.start + size]
            assert len(stretch) == size and not stretch.any()
            stretch[:] = True
            taken.append(each)
        else:
            assert not any(bytes(size) in row.tobytes() for row in used)
    for each in taken:
        extents.give_back(each)
    assert sorted(iter(extents.drop_idle_slab, None)) == [0, 1, 2] and not extents.total


def test_what_one_size_has_used_serves_others_and_a_view_keeps_its_bytes(loop):
    arena = Arena(loop)
    arrays = [arena.take(MIB) for _ in range(32)]
    size, view = arena.size, arrays[5][100:]
    view[:] = 7
    arrays.clear()
    arrays += [arena.take(MIB // 3 + at) for at in range(60)]
    for each in arrays:
        each[:] = 1
    assert arena.size == size == 32 * MIB and (view == 7).all()


def test_an_order_is_answered_at_once_unless_the_arena_must_grow(loop):
    arena, answers = Arena(loop), []
    arena.order([MIB, 10], answers.append)
    assert not answers
    settle(loop)
    arena.order([2 * MIB], answers.append)
    assert [list(map(len, each)) for each in answers] == [[MIB, 10], [2 * MIB]]


@pytest.mark.parametrize(("limit", "other", "left"), [(32, 0, 32), (16, 0, 16), (40, 24, 16)])
def test_it_gives_up_its_excess_as_that_comes_free_though_a_worker_maps_it(
    loop, limit, other, left
):
    arena = Arena(loop)
    arrays = [arena.take(MIB) for _ in range(32)]
    slabs = {extent_of(each)[0] for each in arrays}
    arena.resize(limit * MIB)
    arena.make_room(other * MIB)
    assert arena.size == 32 * MIB
    arrays.clear()
    arena.take(MIB)
    settle(loop)
    assert sum(os.fstat(each.fileno()).st_blocks * 512 for each in slabs) == left * MIB


def prepared(arena, *arguments):
    arena.prepare(*arguments)
    for each in threading.enumerate():
        if each.name == "samestep-arena":
            each.join()
    return arena.size // MIB


@pytest.mark.parametrize(("limit", "expected", "size"), [(64, 32, 32), (22, 32, 20), (0, 32, 0)])
def test_it_grows_ahead_of_what_is_expected_but_not_past_its_limit(loop, limit, expected, size):
    arena, answers = Arena(loop), []
    arena.resize(limit * MIB)
    assert prepared(arena, expected * MIB, MIB) == size
    arena.order([MIB] * size, answers.append)
    assert answers and arena.size == size * MIB


def test_it_prepares_no_more_once_the_memory_has_run_out(loop, monkeypatch):
    arena, regions = Arena(loop), Mock(side_effect=MemoryError)
    monkeypatch.setattr("samestep.transport.arena.lasting_region", regions)
    arena.resize(64 * MIB)
    assert prepared(arena, 64 * MIB, MIB) == 0 and 1 <= regions.call_count <= 3
    with pytest.raises(MemoryError):
        arena.take(MIB)


def test_slabs_that_are_too_small_make_way(loop):
    arena = Arena(loop)
    arena.resize(20 * MIB)
    for size in 1, 5:
        arena.take(size * MIB)
    assert arena.size == 20 * MIB


def test_room_that_is_sent_back_is_the_same_memory_until_both_have_let_go(loop):
    arena, agent, worker = Arena(loop), ArrayLender(writable=True), ArrayLender(writable=False)
    _first = arena.take(MIB)
    envelope, slab = agent.wrap(None, lent := arena.take(MIB))
    at, room = place(lent), worker.unwrap(envelope, deque([os.dup(slab.fileno())]))
    room = writable(room, 10_000)
    room[:] = 3
    envelope, file = worker.wrap(None, room)
    del lent, room
    given = agent.unwrap(envelope, deque())
    assert (place(given), file, given.tolist()) == (at, None, [3] * 10_000)
    agent.unwrap(worker.wrap(None, None)[0], deque())
    assert place(arena.take(MIB)) != at
    del given
    assert place(arena.take(MIB)) == at


def test_a_killed_workers_room_is_kept_until_it_has_exited(loop):
    arena, (ours, theirs), exited = Arena(loop), socket.socketpair(), loop.create_future()

    async def lend():
        link, room = WorkerLink(loop, ours, lambda *_: None), arena.take(MIB)
        link.send(Room(1), room)
        await asyncio.sleep(0)
        link.close(exited)
        return place(room)

    with theirs:
        at = loop.run_until_complete(lend())
        assert place(arena.take(MIB)) != at
        exited.set_result(-9)
        settle(loop)
        assert place(arena.take(MIB)) == at
