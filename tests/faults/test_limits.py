"""The limits of `tests/simulation/test_limit_stories.py`, on real processes and disks."""

import pytest

from tests.interface.small_jobs import run, write

pytestmark = pytest.mark.slow


def test_ranks_that_all_hang_for_good_fail_the_job(shell):
    write(shell, loop="if n == 5: time.sleep(9999)")
    job = run(shell, "--deadline", 0.05, workers=1, code=1)
    assert "in the last of 4 tries at step 6" in job.err
