"""Faults that strike while the schedule changes cost no bit, and what was learned survives them."""

import json

import pytest

from .cluster import Cluster

pytestmark = pytest.mark.slow

# The real search changes the schedule only now and then. Here every step has another, and the
# leader notes each one.
HOOK = """
import json, random, sys

if "coordinator" in sys.orig_argv:
    from samestep.core.reduce.teams import Schedule, Trial
    from samestep.protocol.leader.routing.search import Search

    draw = random.Random(0)

    def schedule():
        return Schedule(draw.choice([1, 2, 4, 8]), draw.random() < 0.5, draw.random() < 0.5)

    def run(search):
        with open("schedules", "a") as file:
            print(json.dumps(search.best.team), file=file)
        yield None
        while True:
            search.best = Schedule(2)
            yield Trial(schedule(), draw.choice([1, 1, 4, 16]))

    Search._run = run
"""


class Restless(Cluster):
    def prefix_for(self, name):
        (self.folder / "sitecustomize.py").write_text(HOOK)
        return ["env", f"PYTHONPATH={self.folder}"]

    def job_arguments(self):
        return ["--zone", "ab"[len(self.processes) % 3 == 0], *super().job_arguments()]

    def first_teams(self):
        """The best schedule's team as each view began."""
        return [json.loads(line) for line in (self.folder / "schedules").read_text().split()]


@pytest.fixture(params=[20_011, 700_001], ids=["small", "large"])
def job(make, request):
    return make(Restless, machines=6, program={"floats": request.param, "steps": 16})


def test_a_worker_and_a_machine_are_killed_between_schedules(job, fault_free):
    later = job.trap("between", 9, 1)
    job.kill(job.hold("contributed", 5, 3).pid)
    job.caught(later)
    job.restart(job.agent_of(1))
    assert job.result() == fault_free(job)


def test_a_new_leader_goes_on_with_the_schedule_that_the_last_one_found(job, fault_free):
    trap = job.hold("contributed", 8, 3)
    job.kill(job.leader())
    job.recovers_from("leader")
    assert job.first_teams()[-1] == 2  # With nothing remembered, it would be 4.
    trap.release()
    assert job.result() == fault_free(job)
