"""Under `--recover origin`, all workers begin again when one is lost, and only then."""

import pytest

pytestmark = pytest.mark.slow


def test_a_new_leader_costs_no_replay(make, fault_free):
    job = make(machines=2, recover="origin")
    trap = job.hold("between", 5, 0)
    job.kill(job.leader())
    trap.release()
    assert job.result() == fault_free(job)
    assert len(job.passed("starting")) == 2


def test_a_lost_machine_makes_the_survivor_begin_again_too(make, fault_free):
    job = make(machines=2, recover="origin")
    job.hold("between", 5, 1)
    job.restart(job.agent_of(1))
    assert job.result() == fault_free(job)
    assert len(set(job.passed("computing", 0, 0))) == 2
