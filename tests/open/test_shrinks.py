"""A job that loses a machine is refused."""

import os
import signal
import sys

import pytest

from samestep.client import Target
from tests.interface.small_jobs import run, write
from tests.launcher.test_lost_work import SHRINKING, UNTIL_GO, first_agent
from tests.open.expected import expect, open_bug

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("leave_nothing")]
PASS = f"once('begun'); n == 1 and job.checkpoint('early'); {UNTIL_GO}"


def history_of(shell):
    return Target.of_run(shell.folder / "run").folder.history()


def without_its_first_machine(shell, way, **options):
    job = shell.start(*SHRINKING, "--machines", 3, "--machine-timeout", 4, "train.py", **options)
    shell.until((shell.folder / "begun").exists)
    if any(len(each.machines) < 3 for each in history_of(shell).recent_views):
        pytest.skip("a machine came late, so its worker did not begin with its rank")
    status = shell.status_when(lambda now: now.named and now.committed_steps > 4)
    options = "--machine", first_agent(status).address, "--within", 600, "--timeout", 100
    if way == "silence":  # The launcher would start a killed one again.
        os.kill(first_agent(status).pid, signal.SIGSTOP)
        shell.until(lambda: len(history_of(shell).view.machines) < 3)
        os.kill(first_agent(status).pid, signal.SIGKILL)
    else:
        shell.start("drain", "--dir", "run", *options).process.wait()  # The job may end first.
    (shell.folder / "go").touch()
    shell.until(lambda: job.process.poll() is not None)
    return job


# Any job then counts as too long to replay unasked. The roles are forked from this process.
AS_IF_LONG = """
import runpy
from samestep.protocol.leader.recovery import carried
carried.REBUILD_S = 0
runpy.run_module("samestep", run_name="__main__")
"""


@pytest.mark.parametrize(
    "way", ["drain", pytest.param("silence", marks=open_bug("drain-of-rank-0-restarts-a-keeper"))]
)
def test_a_long_job_with_unsaved_data_survives_the_loss_of_its_first_machine(shell, way):
    before = "IS_MAIN = os.environ['RANK'] == '0'\nrest = None"
    loop = f"rest = rest or (x for x in range(999)); next(rest); {PASS}"
    write(shell, before=before, loop=loop, steps=400)
    job = without_its_first_machine(shell, way, program=(sys.executable, "-c", AS_IF_LONG))
    if code := job.process.returncode:
        assert code == 2 and "no worker is left that has `rest`" in job.err
    expect(code == 0)


@open_bug("unwritten-array-blocks-a-shrink")
def test_a_history_that_all_ranks_fill_alike_lets_a_job_shrink(shell):
    before = "np.full(99, float(os.getpid())); losses = np.empty(99)"  # NumPy reuses the memory.
    write(shell, before=before, loop="losses[n] = total['g'][0]")
    run(shell, "--until", 5, workers=2, code=75)
    job = shell.start("run", "--dir", "run", "--coordinators", 1, "--workers", 1, "train.py")
    if code := job.process.wait():
        assert "would lose what rank 1 has in `losses`" in job.ends_with(2).err
    expect(code == 0)
