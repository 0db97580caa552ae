"""A sharded job goes on while a new worker compiles."""

import time
from pathlib import Path

import pytest

from .test_sharded import Sharded

pytestmark = pytest.mark.slow


class Warming(Sharded):
    def __init__(self, folder, **options):
        super().__init__(folder, deadline=600, machine_timeout=600, **options)
        self.script = Path(__file__).with_name("warming_program.py")


@pytest.mark.parametrize("until", [25, 39])
def test_steps_pass_while_a_new_worker_compiles_and_it_then_runs_their_passes(make, until):
    unbroken = make(Warming, machines=1).start()
    job = make(Warming, machines=3)
    early, later = job.trap("committed", 8, 0), job.trap("committed", until, 0)
    slowed = [job.trap("committed", step, 0) for step in range(9, 19)]
    lost = job.hold("committed", 7, 2)
    compiling = job.trap("compiling", 0, "any")
    job.kill(lost.pid)
    job.caught(early)
    job.until(lambda: len(job.passed("joining")) == 4, "the new worker")
    job.status(lambda now: not any(each.starting for each in now.agents))
    early.release()
    for trap in slowed:  # It gets the state only as a step begins.
        job.caught(trap)
        time.sleep(0 if compiling.pid else 1)
        trap.release()
    job.caught(later)
    new = job.caught(compiling)
    compiling.release()
    job.until(lambda: new in job.passed("committed", until), "it to catch up")
    later.release()
    assert job.result() == unbroken.result()
    assert all(new in job.passed("committed", step) for step in range(20, 40))
    assert (new in job.passed("computing", 39)) == (until < 39)
    assert job.went_back_to() == []
