"""A change of machines between two steps waits for no machine that has voted."""

from itertools import count
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from samestep.core import entries
from samestep.core.entries import Policy, StateSource
from samestep.core.messages.agents import Directive, Heartbeat, HeartbeatReply
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.protocol.leader.recovery.change import Change
from samestep.protocol.member.directives import Directives

from . import wrappers
from .job import Job
from .planted import plant
from .shards import ShardedJob, with_pieces
from .stores import in_blocks
from .test_follower_stories import workers_of
from .test_notice_stories import add, comes_to, leave
from .world import World


def pool(kind=Job, *, balance=True, machines=6, coordinators=1, seed=0):
    """It is one machine short, and each step lasts for several heartbeats."""
    policy = Policy(machines + 1, 2, deadline_s=20, machine_timeout_s=2, pool=True, self_test=False)
    sizes = {"workers": [1] * machines, "steps": 1000, "slots": 12, "compute_s": 0.4}
    sizes |= {"copies": 2} if kind is ShardedJob else {}
    job = kind(World(seed), coordinators=coordinators, policy=policy, **sizes)
    job.start, job.habits.period = replace(job.start, balance=balance), 64
    comes_to(job, 6)
    return job


@pytest.fixture(params=[Job, ShardedJob])
def kind(request):
    with with_pieces(is_shared=True) if request.param is ShardedJob else in_blocks():
        yield request.param


def at_place(job, place):
    return next(each for each in job.agents() if each.member.context.place == place)


def is_changing(job):
    return any(isinstance(each.leader._phase, Change) for each in job.ledger.leaders())


CAUSES = {
    "notice": lambda job: leave(job, at_place(job, 3), 30),
    "arrival": lambda job: add(job, 1),
    "resize": lambda job: job.ledger.leaders()[0].leader.request_resize(5),
}


def wakes_late(job, cause):
    """Returns the views since then. The machine has voted, and hears of the commit much later."""
    history, sleeper = job.referee.history, at_place(job, 2)
    workers, first = {*sleeper.local_workers.values()}, history.view.number

    def deaf(sender, message, *extras, receive=sleeper.receive):
        if not isinstance(message, Directive | HeartbeatReply):
            receive(sender, message, *extras)

    cause(job)
    assert job.world.run(60, lambda: is_changing(job))
    with patch.object(sleeper, "receive", deaf):
        assert job.world.run(1, lambda: history.view.number > first)
        assert history.view.committed and sleeper.member.context.step == history.view.start - 1
        job.world.run(0.2)
    comes_to(job, history.cursor + 4)
    assert workers <= workers_of(job)
    return job.referee.passes.views[first:]


@pytest.mark.parametrize("balance", [False, True])
@pytest.mark.parametrize("cause", CAUSES)
def test_a_voter_that_hears_nothing_holds_no_change_up_and_keeps_its_state(kind, cause, balance):
    views = wakes_late(pool(kind, balance=balance), CAUSES[cause])
    assert all(each.source is StateSource.LIVE and not each.cut_short for each in views)


def test_that_story_fails_if_a_late_voter_forgets_its_vote():
    with plant(Directives._commit_before, wrappers.gives(None)), pytest.raises(AssertionError):
        wakes_late(pool(), CAUSES["notice"])


def follower_keeps_its_worker():
    job = pool()
    history, worker = job.referee.history, at_place(job, 4).local_workers[0]
    worker.pause(8)
    comes_to(job, history.cursor + 2)
    leave(job, at_place(job, 3), 3)
    assert job.world.run(5, lambda: history.view.committed)
    job.world.run(10)
    return worker.alive and worker.step >= history.cursor - 1


def test_a_follower_is_not_taken_to_have_voted():
    assert follower_keeps_its_worker()
    with plant(Change._call, "*waiting.following, ", ""):
        assert not follower_keeps_its_worker()


def test_a_lost_follower_is_dropped_in_a_change():
    job = pool()
    history = job.referee.history
    at_place(job, 4).pause(1000)
    assert job.world.run(60, lambda: len(history.view.machines) == 5)
    comes_to(job, history.cursor + 2)
    assert history.view.committed and history.view.cut_short == (4,)


def test_a_worker_that_dies_unheard_in_a_change_gets_its_roll_call():
    job = pool(balance=False)
    history, agent = job.referee.history, at_place(job, 1)
    CAUSES["notice"](job)
    assert job.world.run(60, lambda: is_changing(job))
    at_place(job, 3).pause(0.1)  # The change waits for the leaver.
    job.world.cut([(agent.address, "c0")], 0.15)
    job.world.run(0.05)
    assert not agent.member.context.local_workers.all[0].in_pass
    agent.local_workers[0].crash()
    comes_to(job, history.cursor + 2)
    change, fault = job.referee.passes.views[-2:]
    assert change.committed and not fault.committed and "rank 1 was killed" in fault.reason


def test_a_leaver_that_exits_before_a_voter_has_heard_of_the_change_is_no_fault():
    job = pool()
    history, agent, leaver = job.referee.history, at_place(job, 1), at_place(job, 3)
    number = history.view.number
    CAUSES["notice"](job)
    assert job.world.run(60, lambda: history.view.number > number)
    assert agent.member.context.view.number == number
    agent.member.unreachable(leaver.machine, "the other end closed the connection")
    comes_to(job, history.cursor + 2)
    assert history.view.number == number + 1


def test_the_ledger_has_the_difference_and_its_reader_the_whole_view():
    job = pool()
    CAUSES["notice"](job)
    assert job.world.run(60, lambda: job.referee.history.view.number == 2)
    stored = entries.decode(job.ledger.reported[-1])
    assert (stored.left, stored.joined, stored.view.machines) == ((3,), (), ())
    read = LedgerReader.decode(job.ledger.reported).entries
    assert [each for each in read if isinstance(each, entries.View)] == job.referee.passes.views


def dies_after(messages, cause, kind):
    """The leader sends so many messages of the change. Returns whether the change had more."""
    job, sent = pool(kind, coordinators=3), count(1)
    history, leader = job.referee.history, job.ledger.leaders()[0]
    staying = {*at_place(job, 1).local_workers.values(), *at_place(job, 2).local_workers.values()}
    first, send = history.view.number, job.world.send

    def send_or_die(sender, recipient, message, *extras, **more):
        if sender == leader.address:
            is_call = isinstance(message, Directive) and message.asked is not None
            has_begun.extend([True] * is_call)
            if has_begun and next(sent) > messages:
                leader.die()
                return
        send(sender, recipient, message, *extras, **more)

    has_begun, job.world.send = [], send_or_die
    cause(job)
    assert job.world.run(60, lambda: not leader.alive)
    had_more = not all(x.member.context.directive.view > first for x in job.agents())
    comes_to(job, history.cursor + 4)
    views = job.referee.passes.views[first:]
    assert all(each.source is StateSource.LIVE and not each.cut_short for each in views)
    assert staying <= workers_of(job)
    return had_more


@pytest.mark.slow
@pytest.mark.parametrize("cause", CAUSES)
def test_the_leader_may_die_at_any_point_of_a_change(kind, cause):
    last = next(at for at in range(100) if not dies_after(at, CAUSES[cause], kind))
    assert last > 10


def cost_of_a_departure(machines):
    """The bytes of the view that most machines get, and the heartbeats that come early."""
    job, sizes, heartbeats = pool(machines=machines, balance=False), [], []
    history, sent_at = job.referee.history, {}

    def note(sender, _recipient, message):
        if isinstance(message, HeartbeatReply) and message.view:
            sizes.append(len(entries.encode(message.view)))
        if isinstance(message, Heartbeat):
            is_early = job.world.now < sent_at.get(sender, 0) + 0.99 * job.policy.heartbeat_s
            heartbeats.extend([sender] * is_early)
            sent_at[sender] = job.world.now

    job.world.on_send = note
    leave(job, at_place(job, 3), 30)
    assert job.world.run(60, lambda: is_changing(job))
    heartbeats.clear()
    job.world.run(0.02)
    assert history.view.committed and len(history.view.machines) == machines - 1
    return sorted(sizes)[len(sizes) // 2], len(heartbeats)


@pytest.mark.slow
def test_a_change_is_no_longer_in_a_wider_pool_and_few_machines_answer():
    few, many = cost_of_a_departure(20), cost_of_a_departure(60)
    assert many[0] <= few[0] + 8 and many[1] <= 6
