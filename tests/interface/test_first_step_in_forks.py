"""A correct program that reads `job.first_step` runs in a fork as it does in its parent."""

import pytest

from tests.interface.small_jobs import result, run, write
from tests.interface.test_carried_data import edit, with_preamble
from tests.interface.test_no_step_left import GUARDS, LOOP
from tests.interface.test_other_first_state import write_unseeded

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("kept", ["job.rank", "job.first_step"])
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


def test_a_fork_of_a_fork_has_the_first_weights_and_never_begins_from_them(shell):
    write_unseeded(shell)
    run(shell, "--keep-every", 2, "--until", 6, workers=1, code=75)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    shell.run("fork", "fork", "--at", 6, "--dir", "second")
    assert result(run(shell, workers=1, folder="second")) == 112
    for path in shell.folder.glob("fork/**/step-000000006-*"):
        path.unlink()
    assert "forked at step 6" in run(shell, workers=1, folder="fork", code=1).err


@pytest.mark.xfail(strict=True, reason="first-step-stops-a-fork")
def test_a_fork_with_no_step_left_may_skip_its_loop_though_it_carries_data(shell):
    write(shell, before="seen = []", loop="seen.append(n)", after="print('seen', len(seen))")
    edit(shell, LOOP, GUARDS["a rest"])
    run(shell, workers=1)
    shell.run("fork", "run", "--at", 12, "--dir", "fork")
    assert "seen 12" in run(shell, workers=1, folder="fork").out
