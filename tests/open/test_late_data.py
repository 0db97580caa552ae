"""A fault in the very pass in which one rank alone first changes what its step function reads."""

import pytest

from tests.interface.small_jobs import result, run, write


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="donor-lacks-the-change")
def test_a_worker_has_the_change_that_its_rank_made_as_it_died(shell):
    before = "count = 0; gradient = lambda part: {'g': np.ones(2) * (2 if count >= 50 else 1)}"
    loop = "if n >= 68 and job.rank == 1: count += 2\nif (n, job.rank) == (68, 1): die_once()"
    write(shell, before=before, loop=loop, steps=100)
    assert result(run(shell, workers=4)) == 101.75
