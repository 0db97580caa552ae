"""A lone survivor does not replay, so a lost rank that falls to it gets no second pass."""

import pytest

from samestep.core.entries import View

pytestmark = pytest.mark.slow


def test_a_survivor_that_takes_a_lost_rank_has_that_ranks_pass_named(make, fault_free):
    job = make(machines=2, coordinators=1, min_machines=2, deadline=600, machine_timeout=600)
    job.program["slots"] = 6
    trap = job.trap("between", 5, 2)
    job.start("coordinator-0", "agent-0")
    job.options["workers"] = 4  # So the survivor is never rank 0, which would restart it.
    job.start("agent-1").caught(trap)
    job.options["workers"] = 2  # An even machine gets the first ranks.
    job.restart("agent-1")
    assert job.result() == fault_free(job)
    job.close()
    assert [(x.ahead, x.survivor) for x in job.ledger(View) if x.ahead] == [(5, 2)]
    assert "rank 2 may not have finished the loop's pass for step 4" in job.log()
