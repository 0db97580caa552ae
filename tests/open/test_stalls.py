"""A wait ends badly. Each reason names the bug's file in journal/bugs."""

from multiprocessing.pool import ThreadPool

import pytest

from samestep.core.errors import Exit
from tests.interface.test_prepare_beside_the_program import preparing
from tests.simulation.test_checkpoint_stories import drifting
from tests.simulation.test_pass_stories import finishes, job_at, leader_of
from tests.simulation.test_wait_stories import wedge
from tests.simulation.worker import Worker


@pytest.mark.xfail(reason="stop-needs-the-only-machine", strict=False)
def test_a_stop_saves_the_state_of_a_machine_whose_other_worker_cannot_start(monkeypatch):
    job = job_at(6, workers=(2,), deadline_s=0.4)
    history = job.referee.history
    wedge(job, monkeypatch, 0)
    job.referee.excused |= {Exit.STOPPED}
    leader_of(job).leader.request_stop()
    assert job.world.run(200, lambda: history.halt)
    assert history.cursor in history.checkpoints


@pytest.mark.xfail(reason="stuck-pass-hangs-job-of-two", strict=False)
def test_a_job_of_two_gives_up_a_pass_that_always_blocks_one_rank(monkeypatch):
    job, begin = drifting((2,), deadline_s=0.4), Worker._begin_pass

    def begin_or_block(worker, fresh):
        worker._work(1e6 * ((worker.step, worker._rank) == (26, 1)), begin, worker, fresh)

    monkeypatch.setattr(Worker, "_begin_pass", begin_or_block)
    assert finishes(job)


@pytest.mark.xfail(reason="prepare-hangs-on-other-pools", strict=False)
def test_prepare_may_use_a_multiprocessing_pool_of_threads():
    with ThreadPool(1) as pool, preparing(lambda _: pool.apply_async(int).get(1)) as value:
        assert value(0) == 0
