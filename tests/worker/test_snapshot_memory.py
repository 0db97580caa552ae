"""A snapshot's memory is reused and freed, but never while anything still looks at it."""

import os
import threading

import pytest

from samestep.transport.memory import region_of
from samestep.worker.snapshot_memory import SnapshotMemory

SIZE = 4 << 20


@pytest.fixture
def expect(memory):
    def and_wait(size):
        before = set(threading.enumerate())
        memory.expect(size)
        for thread in set(threading.enumerate()) - before:
            thread.join()

    return and_wait


@pytest.fixture
def memory():
    return SnapshotMemory()


def test_memory_that_was_got_ahead_serves_one_snapshot_after_another(memory, expect):
    expect(2 * SIZE)
    region = region_of(memory.allocate(SIZE))
    assert region.size == 2 * SIZE
    expect(2 * SIZE)
    assert region_of(memory.allocate(SIZE + 1)) is region


def test_a_state_that_has_outgrown_it_gets_more(memory, expect):
    expect(SIZE)
    snapshot = memory.allocate(2 * SIZE)
    snapshot[:] = 1
    assert snapshot.sum() == 2 * SIZE


def test_a_snapshot_stays_whole_while_a_view_of_it_is_left(memory, expect):
    expect(SIZE)
    snapshot = memory.allocate(SIZE)
    snapshot[:] = 1
    view, region = snapshot[10:], region_of(snapshot)
    del snapshot
    memory.allocate(SIZE)[:] = 2
    expect(0)
    assert view.min() == view.max() == 1
    del view
    expect(0)
    assert os.fstat(region.fileno()).st_size == 0
