"""Waits with no limit, and repeated calls. Each reason names a file in journal/bugs."""

import signal
import subprocess
import sys

import pytest

from tests.interface.small_jobs import result, write

pytestmark = pytest.mark.slow
RUN = "run", "--coordinators", 1, "--dir", "run", "--deadline", 0.2
WAIT_S = 20  # A hundred deadlines.
unlimited = pytest.mark.xfail(reason="waits-without-limit", strict=False)


def check_finishes(shell, job):
    try:
        assert job.process.wait(WAIT_S) == 0 and result(job) == 12
    finally:
        job.process.send_signal(signal.SIGKILL)
        shell.until(lambda: not shell.processes())


@unlimited
def test_a_job_finishes_without_a_newcomer_that_cannot_start(shell):
    before = "while os.environ['RANK'] == '2' and os.path.exists('died'): time.sleep(1)"
    write(shell, before=before, loop="if (n, job.rank) == (8, 2): die_once()")
    script = shell.folder / "train.py"
    script.write_text(script.read_text().replace("slots=4", "slots=4, balance=True"))
    job = shell.start(*RUN, "--machines", 3, "train.py")
    shell.until((shell.folder / "died").exists)
    check_finishes(shell, job)


@pytest.mark.xfail(reason="calls-repeated-without-fault", strict=False)
def test_plain_python_runs_the_first_lines_once(shell):
    write(shell, steps=2)
    script = shell.folder / "train.py"
    script.write_text("print('first line', flush=True)\n" + script.read_text())
    shell.environment.pop("PYTHONHASHSEED", None)
    job = shell.start("train.py", program=(sys.executable,), stdin=subprocess.DEVNULL)
    assert job.ends_with(0).out.count("first line") == 1
