"""A correct program that reads `job.first_step` runs in a fork as it does in its parent."""

import pytest

from tests.interface.small_jobs import result, run, write
from tests.interface.test_carried_data import with_preamble

pytestmark = pytest.mark.slow
OPEN = pytest.mark.xfail(strict=True, reason="first-step-stops-a-fork")


@pytest.mark.parametrize("kept", ["job.rank", pytest.param("job.first_step", marks=OPEN)])
@pytest.mark.parametrize(
    ("before", "at"),
    [("state['noise'] = np.random.default_rng().random(2)", 6), ("", 12)],
    ids=["with no seed", "with no step left"],
)
def test_a_fork_runs_a_program_that_notes_where_it_begins(shell, before, at, kept):
    write(shell, before=before, after="print('from', start)")
    with_preamble(shell, f"start = {kept}")
    run(shell, "--keep-every", 6, workers=1)
    shell.run("fork", "run", "--at", at, "--dir", "fork")
    assert result(run(shell, workers=1, folder="fork")) == 12
