"""A job that shrinks by itself goes on without a rank that has collected something."""

import signal

import pytest

from samestep.core.errors import Exit

from .pools import Pool

pytestmark = pytest.mark.slow
PROGRAM = """
import numpy as np, samestep
state, slow, data = {"w": np.zeros(2)}, [], samestep.Manifest.from_counts([1000])
with samestep.join(data, seed=1, global_batch=6, slots=6, steps=10**6, state=state, %s) as job:
    for step, total in job.map_reduce(lambda part: {"g": np.ones(2)}):
        state["w"] += total["g"]
        if job.rank == 2 and not slow:
            slow.append(step.number)
"""
WARNING = "goes on without rank 2, so what was collected there in `slow`"


def with_program(job, *, balance=False):
    job.script = job.folder / "train.py"
    job.script.write_text(PROGRAM % f"balance={balance}")
    return job.start()


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_a_pool_goes_on_and_names_the_data(make, how):
    pool = with_program(make(Pool, pool="2-3"))
    pool.add(), pool.add()
    pool.has(2)
    last = pool.add()
    pool.logs("Rank 2 keeps `slow`")
    pool.signal(how, last)
    pool.has(2)
    pool.logs(WARNING)


@pytest.mark.parametrize("balance", [False, True])
def test_a_job_above_its_minimum_does_too(make, balance):
    job = with_program(make(machines=3, min_machines=2), balance=balance)
    job.logs("Rank 2 keeps `slow`")
    job.kill(job.agent_of(2))
    job.logs(WARNING)
    steps = job.status().committed_steps
    job.status(lambda now: now.machines == 2 and now.committed_steps > steps + 5)


def test_a_resize_is_refused(make):
    job = with_program(make(machines=3))
    job.logs("Rank 2 keeps `slow`")
    job.resize(2)
    job.ends(Exit.USAGE, "no rank below 2 collects `slow`")
