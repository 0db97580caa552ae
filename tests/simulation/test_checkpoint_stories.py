"""Checkpoints at the moments that random faults seldom hit. The keeper judges each deletion."""

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy
from samestep.core.errors import Exit

from .job import Job
from .world import World


def new_job(*, steps=60, workers=(1,), slots=None, **options):
    options = {"machine_timeout_s": 1.0, "checkpoint_every_s": 0.3, "self_test": False} | options
    policy = Policy(options.pop("machines", len(workers)), **options)
    return Job(
        World(0),
        coordinators=1,
        workers=workers,
        policy=policy,
        steps=steps,
        slots=slots,
        compute_s=0.1,
    )


def files(job):
    return sorted({step for home in job.homes.values() for step, _ in home.files})


def leader_of(job):
    return next(each.leader for each in job.ledger.running() if each.leader)


def test_a_checkpoint_is_not_deleted_while_its_entry_is_being_synced():
    job = new_job(keep_checkpoints=1000)
    for host in job.ledger.hosts.values():
        host.sync_s = 0.25
    assert job.world.run(100, job.ended)
    assert len(files(job)) > 10 and files(job) == sorted(job.referee.history.checkpoints)


def test_a_spares_options_delete_nothing():
    job = new_job(workers=(1, 1), machines=1, keep_checkpoints=1000)
    world, history = job.world, job.referee.history
    assert world.run(60, lambda: len(history.checkpoints) == 8)
    spare, member = sorted(job.agents(), key=lambda x: x.member.context.place is not None)
    member.pause(0.9)
    (address,) = job.ledger.addresses
    job.ledger.crash(address)
    spare.member.heartbeats.own_policy = replace(job.policy, keep_checkpoints=2)
    spare.member.heartbeats.enlisted = False
    job.ledger.start()
    assert world.run(100, job.ended)
    assert files(job) == sorted(history.checkpoints)


def test_nothing_is_pruned_before_the_shared_history_has_released_it():
    job = new_job()
    job.keeper.lag_s = 2.0
    assert job.world.run(100, job.ended)
    assert job.world.events["checkpoint pruned"] > 3


def test_checkpoints_go_on_if_other_machines_contribute_by_the_end_of_a_write():
    job = new_job(workers=(1, 1, 1, 1), slots=8, steps=400, machine_timeout_s=5.0)
    job.start = replace(job.start, balance=True)
    world, history = job.world, job.referee.history
    assert world.run(60, lambda: history.cursor == 10)
    agents = {agent.machine: agent for agent in job.agents()}
    *first, last = (agents[machine] for machine in history.view.machines)
    save = last.disk.save
    last.disk.save = lambda *arguments: last.after(6, save, *arguments)
    for agent in first:
        agent.local_workers[0].crash()
    assert world.run(1, lambda: all(x.local_workers[0].alive for x in first))
    for agent in first:
        agent.local_workers[0].pause(3)
    leader = leader_of(job)
    term = leader.term
    assert world.run(3, lambda: len(term.directive.following) == 3)
    view = history.view
    leader.tick = lambda: None  # The three come back between two reviews.
    # No write begins while one follows, so none can end with other writers than it began with.
    assert world.run(6, lambda: term.directive.save or not term.directive.following)
    assert not term.directive.following
    step = term.directive.step
    del leader.tick
    assert world.run(10, lambda: max(history.checkpoints) > step)
    assert step in history.checkpoints and history.view == view


def replaying(*, cursor, step, **options):
    """A job whose state is recorded every 16 steps, and which has lost its only worker."""
    job = new_job(**{"checkpoint_every_s": 300.0} | options)
    job.habits.period, world, history = 16, job.world, job.referee.history
    job.referee.excused.add(Exit.STOPPED)
    assert world.run(20, lambda: history.cursor == cursor)
    (agent,) = job.agents()
    agent.local_workers[0].crash()
    assert world.run(20, lambda: history.view.number == 2 and agent.member.context.step == step)
    return job, agent


@pytest.mark.parametrize(("cursor", "saved"), [(20, [0, 7]), (14, [0, 14, 15])])
def test_a_stop_in_a_replay_saves_a_state_from_which_the_job_resumes(cursor, saved):
    job, agent = replaying(cursor=cursor, step=6)
    world, history = job.world, job.referee.history
    agent.after(0, agent.member.request_stop)
    assert world.run(10, lambda: history.halt is not None)
    assert (history.halt.code, [*history.checkpoints]) == (Exit.STOPPED, saved)
    assert world.run(10, lambda: history.halt is None)
    assert history.view.start == saved[1]


def test_a_stop_in_a_replay_saves_no_state_that_the_ledger_does_not_bear_out():
    job, agent = replaying(cursor=20, step=6)
    job.referee.excused.add(Exit.NOT_REPRODUCIBLE)
    agent.local_workers[0].state = agent.local_workers[0].state + 1
    agent.after(0, agent.member.request_stop)
    assert job.world.run(10, job.ended)
    assert [*job.referee.history.checkpoints] == [0]


def test_a_long_replay_saves_checkpoints_and_the_named_one_that_was_lost():
    job = new_job()
    job.habits.period, job.habits.names_at = 8, 21
    world, history = job.world, job.referee.history
    assert world.run(20, lambda: history.cursor == 50)
    (agent,) = job.agents()
    agent.die()
    agent.home.files.clear()
    job.start_agents()
    assert world.run(20, lambda: history.view.number == 2)
    assert world.run(20, lambda: leader_of(job).term.directive.step == 40)
    job.agents()[0].local_workers[0].crash()
    assert world.run(20, lambda: history.view.number == 3)
    assert history.view.start > 21 and 21 in files(job)
