"""A pool makes the regions that it expects on other threads."""

import threading

import pytest

from samestep.transport import memory

SIZE, COUNT = 4 << 20, 16


@pytest.fixture
def made(monkeypatch):
    """The name of the thread that has made each region. Its pages are never touched."""
    names = []

    def new_region(size):
        names.append(threading.current_thread().name)
        return memory.Region.unreserved(size)

    monkeypatch.setattr(memory, "_new_region", new_region)
    return names


def settle():
    for thread in threading.enumerate():
        if thread.name == "samestep-pool":
            thread.join()


def test_only_what_the_pool_lacks_is_made_and_no_allocation_then_waits(made):
    pool = memory.Pool()
    pool.allocate(SIZE)
    pool.expect([SIZE - 1] * COUNT + [10])
    settle()
    lent = [pool.allocate(SIZE) for _ in range(COUNT)]
    assert made[1:] == ["samestep-pool"] * (COUNT - 1)
    assert len(set(map(memory.region_of, lent))) == COUNT
    assert not pool.has(SIZE)


@pytest.mark.parametrize(("most_idle", "is_kept"), [(SIZE, False), (2 * SIZE, True)])
def test_a_large_surplus_is_dropped(made, monkeypatch, most_idle, is_kept):
    monkeypatch.setattr(memory, "_most_idle_bytes", lambda: most_idle)
    pool = memory.Pool()
    list(map(pool.allocate, [SIZE] * 3))
    pool.expect([SIZE])
    _lent = pool.allocate(SIZE)
    assert (len(made), pool.has(SIZE)) == (3, is_kept)


def test_a_trim_ends_the_making(made, monkeypatch):
    pool, may_go, new_region = memory.Pool(), threading.Event(), memory._new_region
    monkeypatch.setattr(memory, "_new_region", lambda size: may_go.wait() and new_region(size))
    pool.expect([SIZE] * COUNT)
    pool.trim()
    may_go.set()
    settle()
    assert len(made) <= 2
