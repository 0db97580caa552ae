"""A worker asks for room a little ahead, and never gives its state in the middle of a slot."""

import os
import socket
from collections import deque
from types import SimpleNamespace

import numpy as np
import pytest

from samestep.core.messages.agents import Action
from samestep.core.messages.shards import Room, RoomWanted
from samestep.core.messages.workers import Assignment, FromWorker, GiveDigests, Go
from samestep.transport.array_lender import ArrayLender, Envelope
from samestep.transport.channel import Channel
from samestep.transport.memory import Region
from samestep.worker.body.grants import Grants
from samestep.worker.body.run import BodyRun
from samestep.worker.session import Abandoned, Session
from samestep.worker.sharded.gradients import Gradients, Habits
from samestep.worker.sharded.weights import Weights

SIZE, PIECES = 64 << 10, 4
GO = Go(1, Assignment(0, Action.RUN, 2, 0, 1, False))


def extent(size):
    return Region.create(size).lend(size, start=0)


def test_it_asks_in_batches_for_what_it_expects_and_at_once_for_anything_else():
    asks, due = [], deque()
    grants = Grants(
        lambda sizes: (asks.append(sizes), due.extend(sizes)),
        lambda: grants.received(extent(due.popleft())),
    )
    grants.expect([SIZE] * 8, 4 * SIZE)
    kept = [grants.allocate(size) for size in (SIZE, SIZE, 3 * SIZE, 10)]
    assert asks == [(SIZE,) * 4, (SIZE,) * 2, (3 * SIZE,)]
    assert grants.held == 9 * SIZE and all(each.flags.writeable for each in kept)
    kept.clear()
    assert grants.held == 4 * SIZE


@pytest.fixture
def ends():
    """A worker with two slots, and an agent whose messages the test sends beforehand."""
    ours, theirs = socket.socketpair()
    session = Session(os.dup(theirs.fileno()), launched=True)
    channel, lender = (
        Channel(os.dup(ours.fileno()), Envelope[FromWorker]),
        ArrayLender(writable=True),
    )
    run, values = BodyRun(session, GO), np.ones(PIECES * SIZE // 4, "f4")
    gradients = Gradients(run, Weights({"w": values}, (), 1, frozen=(), rounds=False), Habits())

    def send(message, data=None):
        channel.queue(*lender.wrap(message, data))
        channel.flush()

    def asks():
        messages = iter(lambda: channel.has_message and channel.receive().message, False)
        return [each.slot for each in messages if isinstance(each, RoomWanted)]

    def give(slot):
        gradients.add(slot, 0, 0, values)

    with ours, theirs:
        yield SimpleNamespace(session=session, run=run, send=send, asks=asks, give=give)


@pytest.mark.parametrize("slot", [0, 1])
def test_each_request_names_the_lowest_slot_that_is_not_wholly_given(ends, slot):
    for _ in range(PIECES):
        ends.send(Room(1), extent(SIZE))
    ends.give(slot)
    assert ends.asks() == [0] * PIECES


def test_a_request_for_the_state_waits_for_the_slots_end_and_so_must_the_gate_not(ends):
    ends.send(GiveDigests(0))
    for _ in range(PIECES):
        ends.send(Room(1), extent(SIZE))
    ends.give(0)
    first, *later = ends.asks()
    assert (first, set(later), ends.session.digests_step) == (0, {None}, None)
    ends.run.before_slot()
    assert ends.session.digests_step == 0


def test_a_new_run_ends_the_wait_for_room(ends):
    ends.send(GO)
    with pytest.raises(Abandoned):
        ends.give(0)
    assert ends.session.receive()[0] == GO
