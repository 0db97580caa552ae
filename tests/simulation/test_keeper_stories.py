"""Rank 0's rows outlast faults that random seeds seldom bring together."""

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy, StateSource
from samestep.core.errors import Exit

from .keepers import CollectingJob
from .world import World


def test_a_worker_that_was_just_restored_does_not_become_rank_0_without_its_rows():
    policy = Policy(3, min_machines=2, keep_every=3, self_test=False)
    job = CollectingJob(
        World(0), coordinators=1, workers=[1, 1, 1], policy=policy, steps=9, slots=3, compute_s=5.0
    )
    job.first_row, history = 0, job.referee.history

    def workers():
        return [agent.local_workers[0] for agent in job.agents()]

    assert job.world.run(300, lambda: history.cursor == 5)
    for worker in workers():
        worker.crash()
    assert job.world.run(300, lambda: all(worker.step == 3 for worker in workers()))
    job.world.processes[history.view.machines[0].address].die()
    assert job.world.run(300, lambda: history.view.world_size == 2)
    assert (history.view.source, history.view.start) == (StateSource.CHECKPOINT, 3)
    assert job.world.run(300, job.ended) and job.referee.ending.code is Exit.FINISHED


@pytest.mark.parametrize("seed", range(3))
def test_the_deadline_of_a_hung_keeper_runs_out_with_balance(seed):
    policy = Policy(3, deadline_s=5.0, self_test=False)
    job = CollectingJob(
        World(seed),
        coordinators=1,
        workers=[1] * 3,
        policy=policy,
        steps=20,
        slots=6,
        compute_s=0.1,
    )
    job.start = replace(job.start, balance=True)
    job.first_row, history = 0, job.referee.history
    assert job.world.run(300, lambda: history.cursor == 10)
    job.world.processes[history.view.machines[0].address].local_workers[0].pause(10**6)
    assert job.world.run(100, job.ended) and job.referee.ending.code is Exit.FINISHED


@pytest.mark.parametrize("seed", range(3))
def test_a_keeper_that_is_late_for_a_while_does_not_end_the_cover_for_a_hung_rank(seed):
    policy = Policy(4, deadline_s=90.0, self_test=False)
    job = CollectingJob(
        World(seed),
        coordinators=1,
        workers=[1] * 4,
        policy=policy,
        steps=40,
        slots=8,
        compute_s=0.1,
    )
    job.start = replace(job.start, balance=True)
    job.first_row, history = 0, job.referee.history
    assert job.world.run(300, lambda: history.cursor == 10)
    for rank, seconds in (0, 4), (2, 10**6):
        job.world.processes[history.view.machines[rank].address].local_workers[0].pause(seconds)
    assert job.world.run(30, lambda: history.cursor >= 13)
