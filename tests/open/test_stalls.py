"""A wait ends badly. Each reason names the bug's file in journal/bugs."""

import pytest

from samestep.core.errors import Exit
from tests.simulation.test_pass_stories import job_at, leader_of
from tests.simulation.test_wait_stories import wedge


@pytest.mark.xfail(reason="stop-needs-the-only-machine", strict=False)
def test_a_stop_saves_the_state_of_a_machine_whose_other_worker_cannot_start(monkeypatch):
    job = job_at(6, workers=(2,), deadline_s=0.4)
    history = job.referee.history
    wedge(job, monkeypatch, 0)
    job.referee.excused |= {Exit.STOPPED}
    leader_of(job).leader.request_stop()
    assert job.world.run(200, lambda: history.halt)
    assert history.cursor in history.checkpoints
