"""The leader's work may not grow as the square of the machines. It is counted, and not timed."""

from collections import Counter
from unittest.mock import Mock

import pytest

from samestep.core.entries import (
    Footprint,
    Machine,
    Policy,
    Settings,
    Sharding,
    Start,
    StateSource,
    View,
)
from samestep.core.messages.agents import Activity, Heartbeat, Trust
from samestep.protocol.history import History
from samestep.protocol.leader.term import Term
from tests.work import lines_run_by

START = Start(Settings("corpus", 1, ((0, 8),), 4096, 1, False), 9, "", (), "", {}, balance=True)
work = Counter()


class Counted(Machine, frozen=True):
    """A search of a tuple runs no line of Python, so its comparisons are counted here."""

    def __eq__(self, other):
        work["comparisons"] += 1
        return self.id == other.id

    def __hash__(self):
        return self.id


def work_of(call):
    work.clear()
    return lines_run_by(call) + work["comparisons"]


class Pool:
    """A pool that wants `size` machines, with `members` of them in its view."""

    def __init__(self, size, members, spares, is_sharded=False):
        self.now, self.policy = 0.0, Policy(size, 2, pool=True)
        self.machines = [
            Counted(at, f"h{at}:1", 1, f"h{at}", memory=1 << 30) for at in range(members + spares)
        ]
        history, seated = History(), tuple(self.machines[:members])
        history.start, history.cursor = START, 3
        history.view = View(2, seated, 3, StateSource.LIVE, None, (), (), (), "", 0, 1, self.policy)
        if is_sharded:
            history.sharding = Sharding(1, (100,) * 8, bytes(8), 2)
            history.footprint = Footprint(3200, 6400, 3200, 3200)
        self.term = Term(Mock(now=lambda: self.now, entries_everywhere=lambda: 0), history, 1)
        self.term.reply = lambda *_: None
        self.term.note_program()
        for machine in seated:
            self.hear(machine, holds=3, trust=(Trust.TRUSTED,))
        self.spares = self.machines[members:]
        for machine in self.spares:
            self.hear(machine)

    def hear(self, machine, **news):
        last = self.term.roster.heartbeats.get(machine.id)
        number = last.number + 1 if last else 1
        self.term.roster.hear(Heartbeat(machine, self.policy, number, (1, 0), 2, **news), self.now)

    def prepare(self):
        return self.term.prepare_next_view(resize=not self.term.roster.going)


def one_leaves(size, is_sharded):
    pool = Pool(size, size, 1, is_sharded)
    pool.term.roster.going = {5}
    return pool


def a_quarter_leaves(size, is_sharded):
    pool = Pool(size, size, size // 4, is_sharded)
    pool.term.roster.going = set(range(1, size, 4))
    return pool


def half_arrives(size, is_sharded):
    return Pool(size, size // 2, size // 2, is_sharded)


@pytest.mark.parametrize("is_sharded", [False, True])
@pytest.mark.parametrize("event", [one_leaves, a_quarter_leaves, half_arrives])
def test_choosing_the_next_machines_is_linear(event, is_sharded):
    small, large = event(250, is_sharded), event(1000, is_sharded)
    little, much = work_of(small.prepare), work_of(large.prepare)
    assert large.term.invitations.open.keys() == {each.id for each in large.spares}
    assert much < 4.5 * little


def test_they_are_not_chosen_again_without_news():
    pool = one_leaves(1000, is_sharded=False)
    assert not pool.prepare()
    pool.hear(pool.machines[0], holds=4, trust=(Trust.TRUSTED,))
    pool.hear(pool.spares[0], activity=Activity(joining=True))
    assert work_of(pool.prepare) < 200
    assert pool.prepare()


@pytest.mark.parametrize("news", ["it is lost", "it has notice", "it rests"])
def test_news_of_an_invited_spare_brings_another(news):
    pool = Pool(4, 3, 2)
    first, second = pool.spares
    pool.prepare()
    assert pool.term.invitations.open.keys() == {first.id}
    if news == "it is lost":
        pool.term.roster.forget(first.id)
    elif news == "it has notice":
        pool.hear(first, notice_s=30)
    else:  # What the roster does not count as news takes a heartbeat.
        pool.term.roster.rest(first.id, 60)
        pool.now += pool.policy.heartbeat_s
    pool.prepare()
    assert pool.term.invitations.open.keys() == {second.id}
