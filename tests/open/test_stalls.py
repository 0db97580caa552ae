"""A correct job stands still. Each reason names the bug's file in journal/bugs."""

import os
import signal

import pytest

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("leave_nothing")]
RUN = "run", "--coordinators", 1, "--dir", "run"


WEDGED = """
import os, time, samestep

while os.environ["RANK"] == "1" and os.path.exists("wedge"):
    open("wedged", "w").close()
    time.sleep(1)
data = samestep.Manifest.from_counts([10**6])
with samestep.join(data, seed=1, global_batch=8, slots=8, balance=True, state=None) as job:
    for step, _ in job.map_reduce(lambda part: time.sleep(0.02) or {"count": 1}):
        if (job.rank, step.number) == (2, 10):
            with job.unhurried():
                while os.path.exists("hold"):
                    open("held", "w").close()
                    time.sleep(0.05)
"""


def wedge(shell):
    (shell.folder / "wedge").touch()
    os.kill(shell.status_when(lambda now: now.workers).workers[1].pid, signal.SIGKILL)
    shell.until((shell.folder / "wedged").exists)


@pytest.mark.xfail(reason="waits-without-limit", strict=False)
def test_a_job_stops_without_a_newcomer_that_cannot_start(shell):
    (shell.folder / "job.py").write_text(WEDGED)
    job = shell.start(*RUN, "--machines", 3, "--deadline", 0.2, "job.py")
    shell.status_when(lambda now: now.committed_steps > 10)
    wedge(shell)
    job.signal(signal.SIGTERM)
    assert job.process.wait(13) == 75


@pytest.mark.xfail(reason="recall-waits-for-new-worker", strict=False)
def test_a_recall_does_not_wait_for_a_worker_that_has_yet_to_join(shell):
    (shell.folder / "job.py").write_text(WEDGED)
    (hold := shell.folder / "hold").touch()
    options = "--verbose", "--machines", 4, "--deadline", 1, "--checkpoint-every", 1
    job = shell.start(*RUN, *options, "job.py")
    shell.until((shell.folder / "held").exists)
    seen = []  # The steps stand still once the overdue checkpoint has recalled rank 2.
    shell.until(lambda: seen.append(shell.committed_steps()) or seen[-30:] == seen[-1:] * 30)
    wedge(shell)
    hold.unlink()
    shell.status_when(lambda now: now.committed_steps > seen[-1] + 3)
    assert "ranks 1 missed the deadline" not in job.err
