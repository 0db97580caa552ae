"""A pass that fails in a replay runs again, even if a later checkpoint comes within reach."""

import pytest

from .test_checkpoint_stories import new_job
from .test_pass_stories import finishes
from .worker import Worker


@pytest.mark.parametrize("outage", [False, True], ids=["alone", "and then an outage"])
def test_a_replayed_pass_that_fails_on_a_new_rank_runs_again(monkeypatch, outage):
    job, end = new_job(workers=(2,), slots=4, steps=20), Worker._end_pass
    history, home = job.referee.history, job.homes["a0"]
    assert job.world.run(60, lambda: history.cursor == 15)
    hidden = {file: home.files.pop(file) for file in [*home.files] if file[0]}
    assert hidden

    def fail_once(worker, fresh):
        if (worker._rank, worker.step) == (2, 1) and hidden:
            worker.fails_in_pass = True
            home.files.update(hidden)
            hidden.clear()
        end(worker, fresh)

    def restart():
        job.agents()[0].die()
        job.start_agents()

    monkeypatch.setattr(Worker, "_end_pass", fail_once)
    home.workers = 3
    restart()
    assert job.world.run(60, lambda: "exited with code 1" in history.view.reason)
    if outage:
        restart()
    assert finishes(job) and (2, 0) in job.referee.passes.ended
