"""Faults that strike while the schedule changes cost no bit, and what was learned survives them."""

import pytest

from .cluster import Cluster

pytestmark = pytest.mark.slow

# The real search changes the schedule only now and then. Here every step tries another.
HOOK = """
import random, sys

if "coordinator" in sys.orig_argv:
    from samestep.core.reduce.teams import Schedule, Trial
    from samestep.protocol.leader.steps.routing.search import Search

    draw = random.Random(0)

    def schedule():
        switches, borders = (draw.random() < 0.5 for _ in "ab"), (draw.randrange(6),)
        return Schedule(draw.choice([1, 2, 4, 8]), *switches, borders)

    def run(search):
        yield None
        while True:
            search.best = Schedule(2, by_zone=False)
            yield Trial(schedule(), draw.choice([1, 1, 4, 16]))

    Search._run = run
"""


class Restless(Cluster):
    hook = HOOK

    def job_arguments(self):
        return ["--zone", "ab"[len(self.processes) % 3 == 0], *super().job_arguments()]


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
    assert job.status(lambda status: status.teams).teams == "3 teams of 2, nested"
    trap.release()
    assert job.result() == fault_free(job)


def test_a_job_begins_with_a_team_for_each_named_zone(make):
    job = make(Restless, machines=6)
    job.hold("computing", 0, 0)
    assert job.status(lambda status: status.teams).teams == "2 teams of 2 to 4"
