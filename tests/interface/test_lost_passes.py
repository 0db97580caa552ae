"""A replay across a pass that a rank lost leaves what later passes wrote."""

import pytest

from .small_jobs import result, run, write

pytestmark = pytest.mark.slow

LOOP = """
    if (n, job.rank) == (3, 0): die_once()
    if n in (3, 7) and job.rank == {} and not step.replayed:
        with open("best", "w") as best: best.write(str(n))
"""


@pytest.mark.parametrize("writer", ["0", "n % 3"], ids=["one rank", "by turns"])
def test_a_replay_writes_no_old_export_over_a_newer_one(shell, writer):
    write(shell, loop=LOOP.format(writer), steps=20)
    run(shell, "--no-self-test", "--until", 12, workers=3, code=75)
    assert result(run(shell, "--no-self-test", "--recover", "origin", workers=3)) == 20
    assert (shell.folder / "best").read_text() == "7"
