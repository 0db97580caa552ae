"""A job never shrinks by itself to a size that would lose a rank's data."""

import signal

import pytest

from samestep.core.errors import Exit

from .pools import Pool

pytestmark = pytest.mark.slow
PROGRAM = """
import numpy as np, samestep
state, slow, count, data = {"w": np.zeros(2)}, [], 0, samestep.Manifest.from_counts([1000])
with samestep.join(data, seed=1, global_batch=6, slots=6, steps=10**6, state=state, %s) as job:
    for step, total in job.map_reduce(lambda part: {"g": np.ones(2)}):
        state["w"] += total["g"]
        assert count == step.number
        count += 1
        if job.rank == %d and not slow:
            slow.append(step.number)
"""
LOSS = "a job of size 2 would lose what rank 2 has in `slow`"
NAMED = "it cannot go on without rank 2"


def with_program(job, *, balance=False, slow_rank=2):
    job.script = job.folder / "train.py"
    job.script.write_text(PROGRAM % (f"balance={balance}", slow_rank))
    return job.start()


def goes_on(job, machines):
    steps = job.status().committed_steps
    job.status(lambda now: now.machines == machines and now.committed_steps > steps + 5)
    assert "AssertionError" not in job.log()


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_a_pool_names_the_data_and_waits_for_a_machine(make, how):
    pool = with_program(make(Pool, pool="2-3"))
    pool.add(), pool.add()
    pool.has(2)
    last = pool.add()
    pool.logs(NAMED)
    pool.signal(how, last)
    pool.waits_for(LOSS)
    pool.add()
    goes_on(pool, 3)


def test_a_pool_halts_if_no_machine_comes_and_resumes_with_the_data(make):
    pool = with_program(make(Pool, pool="2-3", coordinators=1))
    pool.add(), pool.add()
    pool.has(2)
    last = pool.add()
    pool.logs(NAMED)
    pool.kill_hosts(last)
    pool.ends(Exit.USAGE, LOSS)
    pool.open_run()
    pool.add(workers=2), pool.add()
    goes_on(pool, 2)


@pytest.mark.parametrize("balance", [False, True])
def test_a_job_above_its_minimum_does_too(make, balance):
    job = with_program(make(machines=3, min_machines=2), balance=balance)
    job.logs(NAMED)
    job.kill(agent := job.agent_of(2))
    job.waits_for(LOSS)
    goes_on(job.start(agent), 3)


@pytest.mark.parametrize("balance", [False, True])
def test_a_count_that_all_ranks_have_lets_a_pool_grow_and_shrink(make, balance):
    pool = with_program(make(Pool, pool="2-3"), balance=balance, slow_rank=0)
    pool.add(), pool.add()
    goes_on(pool, 2)
    last = pool.add()
    pool.has(3)
    goes_on(pool, 3)
    pool.signal(signal.SIGKILL, last)
    pool.has(2)
    goes_on(pool, 2)


def test_a_resize_is_refused(make):
    job = with_program(make(machines=3))
    job.logs(NAMED)
    job.resize(2)
    job.ends(Exit.USAGE, LOSS)


def test_a_pool_is_not_resumed_with_fewer_workers(make):
    pool = with_program(make(Pool, pool="1-1", workers=3, coordinators=1))
    pool.add()
    pool.logs(NAMED)
    pool.stop()
    pool.ends(Exit.STOPPED)
    pool.open_run()
    pool.add(workers=2)
    pool.ends(Exit.USAGE, LOSS)


def test_a_resume_waits_for_the_late_machine_that_it_needs(make):
    job = with_program(make(machines=3, coordinators=1))
    job.logs(NAMED)
    job.stop()
    job.ends(Exit.STOPPED)
    job.options["min_machines"] = 2
    job.start("agent-0", "agent-1").waits_for(LOSS)
    goes_on(job.start(), 3)


def test_a_pool_waits_on_beside_a_machine_that_is_too_small(make):
    pool = with_program(make(Pool, pool="1-2", coordinators=1))
    pool.add()
    pool.has(1)
    large = pool.add(workers=2)
    pool.logs(NAMED)
    pool.add(workers=1)
    pool.has(2, spares=1)
    pool.kill_hosts(large)
    pool.waits_for(LOSS)
    pool.add(workers=2)
    goes_on(pool, 2)


def test_a_hung_keeper_is_replaced_though_nobody_can_cover_for_it(make):
    job = with_program(make(machines=3, deadline=3), balance=True, slow_rank=0)
    job.status(lambda now: now.committed_steps > 10)
    job.pause(hung := job.pid_of(0))
    job.status(lambda now: now.workers and now.workers[0].pid not in (None, hung))
    goes_on(job, 3)
