"""Faults in a view's first step, before anything of that view is committed."""

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy, Recover, StateSource
from samestep.core.errors import Exit
from samestep.protocol.member.attempt import Attempt

from .job import Job
from .planted import plant
from .roles import Disk
from .world import World


def started(policy, *, coordinators=1, workers=(1, 1, 1)):
    job = Job(
        World(0),
        coordinators=coordinators,
        workers=workers,
        policy=policy,
        steps=5,
        slots=6,
        compute_s=0.5,
    )
    assert job.world.run(10, lambda: len([x for x in workers_of(job) if x.go]) == sum(workers))
    return job


def workers_of(job):
    return {worker for agent in job.agents() for worker in agent.local_workers.values()}


def test_under_recover_origin_no_worker_computes_step_0_twice():
    job = started(Policy(3, min_machines=2, machine_timeout_s=1.0, recover=Recover.ORIGIN))
    assert job.world.run(10, lambda: job.referee.history.begun)
    assert job.referee.history.cursor == 0
    before = workers_of(job)
    job.agents()[2].die()
    assert job.world.run(60, lambda: job.referee.history.cursor == 1)
    assert not before & workers_of(job)


def test_a_new_leader_keeps_the_workers_while_the_first_checkpoint_is_written(monkeypatch):
    save = Disk.save
    monkeypatch.setattr(Disk, "save", lambda disk, *rest: disk.after(3, save, disk, *rest))
    job = started(Policy(3), coordinators=3)
    job.unseeded, history = True, job.referee.history
    before = {worker: worker.go for worker in workers_of(job)}
    next(each for each in job.ledger.running() if each.leader).die()
    assert job.world.run(10, lambda: history.view.number == 2)
    assert not history.begun and history.view.source is StateSource.LIVE
    assert job.world.run(10, lambda: history.begun)
    assert {worker: worker.go for worker in workers_of(job)} == before
    assert job.world.run(60, job.ended) and job.referee.ending.code is Exit.FINISHED


@pytest.mark.parametrize("held", ["held[1:]", "held * 2"])
def test_a_step_whose_slots_are_not_each_computed_once_is_not_committed(held):
    job = started(Policy(3))
    job.referee.reported = job.referee.history.apply
    with plant(Attempt.try_vote, "= tuple(held)", f"= tuple({held})"):
        assert job.world.run(10, lambda: job.referee.history.view.number == 2)
    assert job.referee.history.cursor == 0
    assert "not computed exactly once" in job.referee.history.view.reason


@pytest.mark.parametrize("balance", [False, True])
def test_agents_that_come_back_with_the_other_setting_of_balance(balance):
    job = Job(World(0), coordinators=1, workers=[2, 1, 2], policy=Policy(3), steps=9, slots=7)
    job.start = replace(job.start, balance=not balance)
    for agent in job.agents():
        agent.die()
    job.start_agents()
    assert job.world.run(10, lambda: job.referee.history.cursor == 4)
    job.start = replace(job.start, balance=balance)
    for agent in job.agents():
        agent.die()
    job.start_agents()
    assert job.world.run(60, job.ended) and job.referee.ending.code is Exit.FINISHED
