"""Regions and their descriptors stay few, whatever the sizes and however slow the receiver."""

import asyncio
import errno
import os
import resource
import socket
import weakref
from collections import deque

import pytest

from samestep.transport import memory
from samestep.transport.channel import Channel
from samestep.transport.link import Link, receive_with_files
from samestep.transport.memory import Pool, Region, region_of
from samestep.transport.rights import Rights

PAGE = 4096


@pytest.fixture
def regions(monkeypatch):
    """A weak reference to each that is made."""
    made, create = [], Region.create

    def noted(size, **options):
        region = create(size, **options)
        made.append(weakref.ref(region))
        return region

    monkeypatch.setattr(Region, "create", noted)
    return made


@pytest.mark.parametrize("change", [-1, 1])
def test_sizes_that_change_hoard_nothing_and_spare_those_that_do_not(regions, change):
    pool = Pool()
    for step in range(40):
        changing = [(base + change * step) * PAGE for base in (100, 100, 300)]
        lent = [pool.allocate(size) for size in (*changing, 3 * PAGE, 9 * PAGE)]
        assert sum(each() is not None for each in regions) == len(lent)
        del lent
        pool.age()
    assert len(regions) == 2 + 40 * 3


def test_a_size_that_is_held_into_the_next_step_gets_a_second_region_for_good(regions):
    pool = Pool()
    for _ in range(40):
        held = pool.allocate(5 * PAGE)
        pool.allocate(7 * PAGE)
        pool.age()
    assert held is not None and len(regions) == 3


@pytest.mark.parametrize(("limit", "left"), [(64 * 10 * PAGE, 3), (64 * 9 * PAGE, 1)])
def test_a_trim_drops_idle_regions_only_if_they_are_large(regions, monkeypatch, limit, left):
    monkeypatch.setattr(memory, "memory_limit", lambda: limit)
    pool = Pool()
    lent = [pool.allocate(5 * PAGE) for _ in range(3)]
    del lent[1:]
    pool.trim()
    assert sum(each() is not None for each in regions) == left
    assert regions[0]() is region_of(lent[0])


def test_what_the_program_keeps_gives_up_its_descriptor_and_is_never_lent_again():
    pool = Pool()
    kept = pool.allocate(5 * PAGE, exposed=True)
    kept[:], region = 7, region_of(kept)
    for _ in range(3):
        pool.age()
    assert region.fileno() == -1 and set(kept) == {7}
    del kept
    assert region_of(pool.allocate(5 * PAGE)) is not region


def received(sock):
    descriptors = deque()
    try:
        while True:
            receive_with_files(sock, descriptors)
    except BlockingIOError:
        for each in descriptors:
            os.close(each)
        return len(descriptors)


def test_a_peer_that_does_not_read_is_sent_few_descriptors():
    async def main(ours, theirs, file):
        theirs.setblocking(False)
        link = Link(asyncio.get_running_loop(), ours, int, print, print)
        for number in range(600):
            link.send(number, file=file)
        counts = []
        while link.queued_bytes:
            await asyncio.sleep(0.002)
            counts.append(received(theirs))
        link.close()
        return counts

    ours, theirs = socket.socketpair()
    with theirs, open(os.devnull) as file:
        window = Rights(ours).window
        counts = asyncio.run(main(ours, theirs, file))
    assert sum(counts) == 600 and max(counts) <= window


def test_a_descriptor_that_linux_refuses_is_sent_again_with_its_message(monkeypatch):
    send_fds, refusals = socket.send_fds, [OSError(errno.ETOOMANYREFS, "")] * 3

    def refusing(*arguments):
        if refusals:
            raise refusals.pop()
        return send_fds(*arguments)

    monkeypatch.setattr(socket, "send_fds", refusing)
    sender, receiver = (Channel(each.detach(), int) for each in socket.socketpair())
    with open(os.devnull) as file:
        sender.queue(5, file)
    assert receiver.receive() == 5 and not refusals
    os.close(*receiver.descriptors)
    for each in sender, receiver:
        each._socket.close()


@pytest.mark.parametrize("kept_steps", [1, 2, 5, 40])
def test_a_held_array_keeps_its_values_and_its_region_is_reused_afterwards(kept_steps):
    pool, kept, regions = memory.Pool(), {}, set()
    descriptors = len(os.listdir("/proc/self/fd"))
    for step in range(30):
        pool.age()
        lent = pool.allocate(2 << 20)
        lent[:] = step
        regions.add(memory.region_of(lent).id)
        kept[step] = memory.held(lent)
        del lent
        kept.pop(step - kept_steps, None)
        assert all(x[0] == x[-1] == n and not x.flags.writeable for n, x in kept.items())
        assert len(os.listdir("/proc/self/fd")) <= descriptors + 5
    assert len(regions) == (kept_steps + 1 if kept_steps <= 2 else 30)


def test_a_large_region_comes_with_its_pages_mapped():
    size = 24 << 20
    data, before = memory.allocate(size), resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
    data[::PAGE] = 1
    assert resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - before < size // PAGE // 100
