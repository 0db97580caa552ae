"""A pass that hangs while new workers replay the steps of a lone survivor."""

import re

import pytest

from tests.interface.small_jobs import result, run, write

LOOP = """
time.sleep(0.1)
if n == 3:
    job.checkpoint("early")
if (n, job.rank) == (4, 0) and os.path.exists("died0") and once("hung"):
    time.sleep(9999)
if n == 7 and job.rank != 1 and once(f"died{job.rank}"):
    time.sleep(0.5)
    os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.mark.slow
def test_it_is_replaced_for_its_deadline_and_not_for_its_silence(shell):
    write(shell, loop=LOOP)
    job = run(shell, "--machines", 4, "--deadline", 1, workers=1)
    assert (shell.folder / "hung").exists() and result(job) == 12
    assert not re.search(r"silent since [2-9]\d s", job.err)
