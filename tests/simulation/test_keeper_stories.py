from itertools import pairwise

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy, StateSource
from samestep.core.errors import Exit

from .donors import CountingJob
from .stores import in_blocks
from .world import World


def new_job(workers, *, steps, compute_s, every_s, slots=None, **policy):
    policy = Policy(len(workers), checkpoint_every_s=every_s, self_test=False, **policy)
    layout = {"coordinators": 1, "workers": workers, "steps": steps, "slots": slots}
    job = CountingJob(World(0), policy=policy, compute_s=compute_s, **layout)
    job.mark, job.source_shows_mark, job.is_cheap = (0, steps + 1), False, True
    job.strike_near_mark = job.strike_in_replay = lambda worker: None
    return job


def leader_of(job):
    return next(each.leader for each in job.ledger.running() if each.leader)


def worker_of(job, rank):
    return next(x for each in job.agents() for x in each.local_workers.values() if x.rank == rank)


def test_a_job_with_a_keeper_saves_sooner_however_long_its_steps_compute():
    job = new_job((3,), steps=99, compute_s=1.0, every_s=300.0)
    history = job.referee.history
    assert job.world.run(90, lambda: max(history.checkpoints, default=0) > 40)
    assert max(history.checkpoints) - sorted(history.checkpoints)[-2] < 20


def test_it_saves_no_sooner_still_for_choosing_its_period():
    """A twentieth of the chosen 30 s would be every step."""
    job = new_job((2, 2), steps=99, compute_s=2.0, every_s=300.0, slots=4, chooses_period=True)
    job.start, saved, history = replace(job.start, balance=True), set(), job.referee.history
    assert job.world.run(600, lambda: saved.update(history.checkpoints) or history.cursor > 50)
    assert {b - a for a, b in pairwise(sorted(saved)) if a > 10} <= {3, 4}  # Of over 5 s each.
    assert max(saved) > 45


@pytest.fixture
def blocks():
    with in_blocks():
        yield


@pytest.mark.usefixtures("blocks")
def test_a_save_that_ends_within_its_step_is_not_free():
    """A write of 6 s costs a fifth of that, which is 2% of a minute."""
    job = new_job((2, 2), steps=99, compute_s=8.0, every_s=300.0, slots=4)
    job.start, history, world = replace(job.start, balance=True), job.referee.history, job.world
    assert world.run(300, lambda: history.cursor > 6)
    schedule, saved = leader_of(job).term.checkpoint_schedule, []
    for _ in range(3):
        assert world.run(300, lambda: schedule.step is None)
        assert world.run(300, lambda: schedule.step is not None)
        saved.append(world.now)
        for agent in job.agents():
            agent.disk.hung_until = world.now + 6
    assert all(60 <= b - a < 120 for a, b in pairwise(saved)), saved


def test_a_checkpoint_that_is_recorded_late_does_not_vouch_for_a_later_copy():
    job = new_job((2, 2), steps=30, compute_s=0.2, every_s=2.0)
    world, history = job.world, job.referee.history
    assert world.run(60, lambda: history.cursor > 6)
    schedule = leader_of(job).term.checkpoint_schedule
    assert world.run(60, lambda: schedule.step == history.cursor)
    step, view = history.cursor, history.view.number
    job.mark = 0, step + 1  # In this step's pass, so only the donor has it.
    assert world.run(5, lambda: history.cursor > step)
    worker_of(job, 1).crash()
    assert world.run(5, lambda: step in history.checkpoints)
    assert (history.view.number, history.cursor) == (view + 1, step + 1)
    assert world.run(60, job.ended) and history.halt.code is Exit.FINISHED
    assert "no longer known to be equal" in history.view.reason


def test_a_kill_just_as_a_checkpoint_begins_costs_no_replay():
    """The snapshot that was asked for the checkpoint may be the first to reach the new worker."""
    job = new_job((4,), steps=30, compute_s=0.2, every_s=2.0)
    world, history = job.world, job.referee.history
    assert world.run(60, lambda: history.cursor > 6)
    workers, view = job.agents()[0].member.context.local_workers, history.view.number
    assert world.run(60, lambda: any(each.donating for each in workers.all))
    next(worker_of(job, each.rank) for each in workers.all if each.donating).pause(0.1)
    worker_of(job, 1).crash()
    assert world.run(60, job.ended) and history.halt.code is Exit.FINISHED
    assert (history.view.number, history.view.source) == (view + 1, StateSource.LIVE)
