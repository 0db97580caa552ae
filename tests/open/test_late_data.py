"""A fault in the very pass in which one rank first changes data, in a way that no source shows."""

import pytest

from tests.interface.small_jobs import run, write


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="donor-lacks-the-change")
def test_a_worker_has_the_change_that_a_library_made_as_its_rank_died(shell):
    loop = "if (n, job.rank) == (68, 1): np.add(seen, n, seen); die_once()"
    write(shell, before="seen = np.zeros(1, int)", loop=loop, after="print(seen)", steps=80)
    assert "[rank 1] [68]" in run(shell, workers=3).out
