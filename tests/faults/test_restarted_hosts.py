"""A host restarts while the job's machines are changing."""

import pytest

from tests.open.expected import expect, open_bug

from .test_replaced_coordinators import Launched, goes_on

pytestmark = pytest.mark.slow


@open_bug("new-list-splits-the-majority")
def test_two_ledgers_of_three_elect_though_one_host_has_the_new_list(make, tmp_path):
    job = make(Launched, hosts=3, checkpoint_dir=tmp_path / "shared").launch()
    job.seats()
    goes_on(job)
    job.kill("agent-3", "agent-1")
    job.until(lambda: not job.poll(), "the leader to go")
    job.hosts[2] = 4
    job.launch(1, 4)
    job.until(lambda: job.poll() or "give them all the same list" in job.log("agent-2"))
    expect(job.poll())
    goes_on(job)
