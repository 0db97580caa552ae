"""Waits that nothing would end by itself have a limit, and a next party to try."""

from collections import Counter

import pytest

from samestep.core.errors import Exit

from .test_hung_machine_stories import Unattended, at_each_step
from .test_long_pass_stories import slow_passes
from .test_pass_stories import job_at
from .world import Violation


def test_ranks_that_all_hang_for_good_fail_the_job_after_three_replacements(monkeypatch):
    job = job_at(5, deadline_s=0.2)
    at_each_step(monkeypatch, lambda worker: worker.step == 8 and worker.pause(10**6))
    with pytest.raises(Violation, match=r"ranks 0-1 were silent for 48 s, .* 4 tries at step 8"):
        job.world.run(200)
    assert job.world.events["eviction"] == 3 * 2


def test_hangs_at_different_steps_do_not_add_up(monkeypatch):
    job, tries = job_at(5, deadline_s=0.2), Counter()

    def hang_twice(worker):
        tries[worker.step, worker._rank] += 1
        return 10**6 * (worker.step in (10, 50) and tries[worker.step, worker._rank] <= 2)

    slow_passes(monkeypatch, hang_twice)
    assert job.world.run(2000, job.ended) and job.referee.ending.code is Exit.FINISHED
    assert job.world.events["eviction"] == 4 * 2


def test_a_pool_whose_only_machine_hangs_waits_for_another(monkeypatch):
    job = Unattended([1], machines=2, min_machines=1, pool=True)
    [odd] = job.agents()
    at_each_step(monkeypatch, lambda worker: worker.agent is odd and worker.pause(10**6))
    assert job.world.run(600, lambda: job.world.events["eviction"] == 4)
    assert not job.ended()
