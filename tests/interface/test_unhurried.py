"""No deadline applies until the last block of `job.unhurried()` has ended."""

import pytest

from . import small_jobs

NESTED = """
if n == 3 and job.rank == 0 and once("began"):
    with job.unhurried():
        with job.unhurried():
            pass
        time.sleep(6)
    open("export", "w").close()
"""


@pytest.mark.slow
def test_an_inner_block_does_not_end_the_outer_one(shell):
    small_jobs.write(shell, loop=NESTED)
    small_jobs.run(shell, "--deadline", 1)
    assert (shell.folder / "export").exists()
