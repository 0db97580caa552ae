"""A fault that comes before any search has found what the step function reads."""

import pytest

from tests.interface.small_jobs import result, run, write


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="step-function-reads-carried-data")
def test_a_worker_that_is_replaced_between_two_searches_has_the_data(shell):
    before = "count = 0; gradient = lambda part: {'g': np.ones(2) * (2 if count >= 50 else 1)}"
    loop = "if n >= 68: count += 2\nif (n, job.rank) == (69, 1): die_once()"
    write(shell, before=before, loop=loop, steps=100)
    assert result(run(shell, workers=3)) == 107
