"""A machine that is ready has slots in the next step, and holds nobody up."""

from collections import Counter, defaultdict
from functools import partial
from itertools import pairwise
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy, StateSource
from samestep.core.messages.following import StateAt
from samestep.core.messages.workers import SlotClaim
from samestep.protocol.leader.membership.cover import Cover
from samestep.protocol.leader.membership.entrants import Entrants
from samestep.protocol.leader.steps import running
from samestep.protocol.member.following.fetcher import Fetcher

from .entrants import BUGS
from .job import Job
from .planted import plant
from .test_follower_stories import slow_blocks
from .test_notice_stories import add, comes_to, leave
from .worker import Worker
from .world import Violation, World

SLOTS = 24


@pytest.fixture
def job(request, monkeypatch):
    """Three of five machines, whose slots take half a second each."""
    claims, work, say = Worker._claims, Worker._work, Worker._say

    def noted(worker, go):
        for slots in claims(worker, go):
            worker.owed_s = 0.5 * len(slots or ())
            yield slots

    def longer(worker, duration_s, *rest):
        work(worker, duration_s + vars(worker).pop("owed_s", 0), *rest)

    def never_settles(worker, message, *data):
        is_claim = isinstance(message, SlotClaim)
        say(worker, replace(message, settle=False) if is_claim else message, *data)

    monkeypatch.setattr(Worker, "_say", never_settles)
    monkeypatch.setattr(Worker, "_claims", noted)
    monkeypatch.setattr(Worker, "_work", longer)
    timeout_s = getattr(request, "param", 10)
    policy = Policy(5, 2, deadline_s=60, machine_timeout_s=timeout_s, pool=True)
    sizes = {"workers": [1] * 3, "steps": 1000, "slots": SLOTS}
    job = Job(World(0), coordinators=1, policy=policy, compute_s=0.001, **sizes)
    job.start, job.habits.period = replace(job.start, balance=True), 64
    comes_to(job, 6)
    return job


@pytest.fixture
def computed(monkeypatch):
    """By step, how many slots each agent has computed."""
    found, contribute = defaultdict(Counter), Worker._contribute

    def counted(worker, key, slots):
        found[worker.step][worker.agent] += len(slots) * (key == "grad")
        contribute(worker, key, slots)

    monkeypatch.setattr(Worker, "_contribute", counted)
    return found


def ready_at(job, agent):
    assert job.world.run(20, lambda: agent.member.context.local_workers.joining)
    return job.referee.history.cursor


def gaps(job):
    return [b.time - a.time for a, b in pairwise(job.referee.history.recent_commits)]


@pytest.mark.parametrize("count", [1, 2])
def test_a_spare_has_slots_in_the_step_after_the_one_in_which_it_gets_ready(job, computed, count):
    spares = add(job, count)
    step = max(ready_at(job, each) for each in spares) + 1
    comes_to(job, step + 2)
    assert all(computed[at][each] > 2 for at in (step, step + 1) for each in spares)
    assert computed[step].total() <= SLOTS + count
    assert gaps(job)[-2] < gaps(job)[-3]


def test_so_has_a_worker_that_was_started_again(job, computed):
    agent = job.agents()[2]
    agent.local_workers[0].crash()
    step = ready_at(job, agent) + 1
    comes_to(job, step + 1)
    assert computed[step][agent] > 2


def test_an_entrant_that_is_not_trusted_yet_keeps_its_slots_when_the_next_comes(job, computed):
    [first] = add(job, 1)
    comes_to(job, step := ready_at(job, first) + 1)
    [second] = add(job, 1)
    assert ready_at(job, second) == step
    comes_to(job, step + 2)
    assert computed[step + 1][first] > 2 < computed[step + 1][second]


def test_one_whose_state_is_slow_to_come_is_covered_and_the_next_follows_first(job):
    usual_s = gaps(job)[-1]
    with slow_blocks(job, usual_s):
        for most in 1.2, 1.1:
            before = len(gaps(job))
            [new] = add(job, 1)
            assert job.world.run(100, lambda new=new: new.member.heartbeats.commits > 1)
            assert max(gaps(job)[before:]) < most * usual_s


def test_one_is_covered_only_once_however_long_the_step_then_takes(job):
    with slow_blocks(job, 8):
        [new] = add(job, 1)
        step = ready_at(job, new) + 1
        assert job.world.run(20, lambda: new.machine.id in new.member.context.directive.following)
        job.agents()[1].local_workers[0].pause(6)
        comes_to(job, step + 1)


def test_nobody_is_taken_for_late_when_a_pool_that_had_become_small_grows(job, computed):
    add(job, 2)
    comes_to(job, 90)
    for agent in job.agents()[2:]:
        agent.die()
    comes_to(job, 92)
    # With so small a share, the entrants wait for the others.
    with patch.object(Entrants, "_share", 0.4), patch.object(Cover, "may_relieve") as asked:
        step = max(ready_at(job, each) for each in add(job, 2)) + 1
        comes_to(job, step + 1)
    assert len(computed[step]) == 4 and not asked.called


def test_an_entrant_has_fewer_slots_once_an_entry_has_held_a_step_up(job, computed):
    usual_s, shares = gaps(job)[-1], []
    with slow_blocks(job, usual_s / 7):
        for agent in [*add(job, 1)] * 3:
            step = ready_at(job, agent) + 1
            comes_to(job, step + 3)
            shares.append(computed[step][agent])
            agent.local_workers[0].crash()
    assert 1 < shares[-1] < shares[0]


@pytest.mark.parametrize("job", [2], indirect=True)
def test_a_time_out_that_is_shorter_than_a_step_loses_no_survivors_work(job, computed):
    step, [*survivors, lost] = job.referee.history.cursor, job.agents()
    job.world.run(0.2)
    lost.pause(100)
    comes_to(job, step + 1)
    assert sum(computed[step][each] for each in survivors) == SLOTS


def test_an_entrant_keeps_its_slots_across_a_pause_for_a_checkpoint(job, computed):
    def pause(term, _cover, step, **_):
        term.checkpoint_schedule.pauses_at = step
        return True

    new = job.agents()[2]
    new.local_workers[0].crash()
    step = ready_at(job, new) + 1
    with patch.object(running, "clear_the_way", pause):
        comes_to(job, step + 2)
    assert [each.paused for each in job.referee.history.recent_commits][step:] == [True, True]
    assert computed[step][new] > 2 < computed[step + 1][new]


def follow_the_step_of_an_entry(job):
    [new], late = add(job, 1), job.agents()[1]
    comes_to(job, step := ready_at(job, new) + 1)
    assert job.world.run(1, lambda: new.member.context.attempt)
    suppliers, worker = Fetcher._suppliers, late.local_workers[0]

    def entrant_first(fetcher):
        is_asked = new.machine.id not in fetcher._lacking[step]
        return [new.machine] if is_asked else suppliers(fetcher)

    late.pause(6)
    with patch.object(Fetcher, "_suppliers", entrant_first):
        comes_to(job, step + 1)
        assert late.machine.id in new.member.context.directive.following
        comes_to(job, step + 4)
    assert worker.alive and worker.step >= step + 3


def test_a_follower_gets_the_results_of_an_entrys_step_from_a_machine_that_ran_the_pass(job):
    follow_the_step_of_an_entry(job)


def test_the_referee_sees_an_entrant_supply_that_step(job):
    bug = BUGS["an entrant supplies the step whose pass it missed"]
    with plant(*bug), pytest.raises(Violation, match="missed its pass"):
        follow_the_step_of_an_entry(job)


def restart_two_machines(job):
    """The second of their chain asks the first for the state before that has heard of it."""
    send, [donor, *new], chain = job.world.send, job.agents(), []

    def first_hears_last(sender, recipient, message, *extras, **more):
        chain.extend([message.source] if isinstance(message, StateAt) else ())
        is_late = isinstance(message, StateAt) and message.source == donor.machine
        job.world.after(0.01 * is_late, partial(send, sender, recipient, message, *extras, **more))

    with patch.object(job.world, "send", first_hears_last), patch.object(Entrants, "_share", 0):
        for agent in new:
            agent.local_workers[0].crash()
        comes_to(job, job.referee.history.cursor + 7)
    assert len(set(chain)) == len(chain) == 2
    assert all(each.member.context.local_workers.have_state for each in new)


@pytest.mark.parametrize("job", [600], indirect=True)
def test_two_machines_that_restart_together_both_get_the_state(job):
    restart_two_machines(job)


@pytest.mark.parametrize("job", [60], indirect=True)
def test_the_referee_sees_one_ask_in_vain(job):
    bug = BUGS["a follower forgets who has asked it for the state"]
    with plant(*bug), pytest.raises(Violation, match="in vain"):
        restart_two_machines(job)


def test_a_replay_takes_a_machine_in(job, computed):
    history = job.referee.history
    comes_to(job, 12)
    for agent in job.agents():
        agent.die()
    add(job, 2)
    assert job.world.run(30, lambda: history.view.source is not StateSource.LIVE)
    computed.clear()
    [new] = add(job, 1)
    comes_to(job, 13)
    assert all(computed[step][new] > 2 for step in range(3, 12))


def test_a_pools_spare_starts_the_program_as_soon_as_it_comes(job):
    [new] = add(job, 1)
    assert job.world.run(1, lambda: new.local_workers)


def test_so_do_those_that_come_to_an_empty_pool(job):
    for agent in job.agents():
        agent.die()
    job.world.run(20)
    spares, view = add(job, 3), job.referee.history.view
    assert job.world.run(1, lambda: all(each.local_workers for each in spares))
    workers = [each.local_workers[0] for each in spares]
    assert job.referee.history.view == view
    comes_to(job, 8)
    assert workers == [each.local_workers[0] for each in spares]


def test_a_leaver_runs_each_step_that_its_notice_allows(job, computed):
    step, agent = job.referee.history.cursor, job.agents()[2]
    leave(job, agent, 2.7 * gaps(job)[-1])
    comes_to(job, step + 3)
    assert [computed[step + at][agent] for at in range(3)] == [8, 8, 0]
    assert computed[step + 1].total() == computed[step + 2].total() == SLOTS
