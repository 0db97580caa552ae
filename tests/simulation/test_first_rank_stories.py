"""A planned change restarts the worker that becomes rank 0, and that must cost no replay."""

from msgspec.structs import replace

from samestep.core.entries import Policy

from .churn import ChurnJob
from .departures import give_notice
from .job import Job
from .shards import with_pieces
from .test_notice_stories import comes_to
from .test_pass_stories import agent_at, leader_of
from .test_survivor_stories import restores
from .world import World


def four_machines(*, pool):
    policy = Policy(4, 2, deadline_s=20, machine_timeout_s=1, pool=pool)
    sizes = {"workers": [1] * 4, "steps": 1000, "slots": 8}
    job = Job(World(0), coordinators=1, policy=policy, compute_s=0.05, **sizes)
    job.start, job.habits.period = replace(job.start, balance=True), 64
    comes_to(job, 10)
    return job


def hold_next_worker(job, agent, former=None):
    """It takes long to start, so its machine follows."""
    assert job.world.run(20, lambda: agent.local_workers.get(0, former) is not former)
    agent.local_workers[0].pause(10)
    comes_to(job, job.referee.history.cursor + 5)


def goes_on_with_two(job):
    assert job.world.run(60, lambda: len(job.referee.history.view.machines) == 2)
    comes_to(job, job.referee.history.cursor + 100)
    return restores(job) == []


def test_a_notice_to_a_new_rank_0_that_is_still_starting():
    job = four_machines(pool=True)
    first, second = agent_at(job, 0), agent_at(job, 1)
    first.die()
    hold_next_worker(job, second, second.local_workers[0])
    give_notice(job, second, 30)
    assert goes_on_with_two(job)


def test_a_shrink_that_leaves_out_a_rank_0_that_is_still_starting():
    job = four_machines(pool=False)
    first = agent_at(job, 0)
    first.die()
    job.start_agents()
    hold_next_worker(job, job.world.processes[first.address])
    leader_of(job).leader.request_resize(2)
    assert goes_on_with_two(job)


def test_a_sharded_job_waits_for_the_new_rank_0_of_such_a_shrink():
    with with_pieces(is_shared=True):
        job = ChurnJob(World(0), [1] * 3, steps=15, start_s=2, compute_s=0.2, copies=3)
        comes_to(job, 3)
        job.world.run(0.2)
        job.strike(workers=[*job.agents()[0].local_workers.values()])
        job.world.run(1)
        leader_of(job).leader.request_resize(2)
        assert job.world.run(100, job.ended)
        assert len(job.referee.history.view.machines) == 2 and restores(job) == []
