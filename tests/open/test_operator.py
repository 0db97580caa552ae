"""Open bugs of the operator's tools. Each reason names the bug's file in journal/bugs."""

import os
import shutil
import subprocess
import sys

import pytest

from samestep.client import Target

pytestmark = pytest.mark.slow
RUN = "run", "--coordinators", 1, "--dir"
PROGRAM = """
import time
import numpy as np
import samestep

state = {{"w": np.zeros(4)}}
data = samestep.Manifest.from_counts([10_000])
with samestep.join(data, seed=1, global_batch={batch}, steps=20, state=state) as job:
    for step, total in job.map_reduce(lambda part: {{"g": part.ids.mean()}}):
        state["w"] += total["g"]
        {body}
"""


def write_program(shell, batch=12, body=""):
    (shell.folder / "job.py").write_text(PROGRAM.format(batch=batch, body=body))


@pytest.fixture
def user():
    """Runs samestep as root, but bound by file modes and owners as any other user is."""
    rights = "--bounding-set=-dac_override,-dac_read_search,-fowner,-chown"
    drop = "setpriv", rights, "--inh-caps=-all"
    if os.getuid() or not shutil.which(drop[0]) or subprocess.call([*drop, "true"]):
        pytest.skip("it needs a root that can give files away, and give up its rights")
    return *drop, sys.executable, "-m", "samestep"


@pytest.mark.xfail(reason="others-cannot-read-run", strict=True)
def test_another_user_can_read_a_finished_run(shell, user):
    shell.run(*RUN, "run", shell.script, umask=0o022)
    for path in shell.folder / "run", *(shell.folder / "run").rglob("*"):
        os.chown(path, 4243, -1)
    for tool in "status", "steps", "verify":
        shell.run(tool, "--dir", "run", program=user)


@pytest.mark.xfail(reason="replay-rewrites-metrics", strict=True)
def test_a_replay_leaves_recorded_metrics_alone(shell):
    write_program(shell, body="step.metrics['time'] = time.time()")
    listing = "steps", "--dir", "run", "--csv", "--to", 9
    shell.run(*RUN, "run", "--until", 10, "job.py", code=75)
    before = shell.run(*listing).out
    shell.run(*RUN, "run", "job.py")
    shell.run(*RUN, "run", "--until", 5, "job.py", code=75)
    assert shell.run(*listing).out == before


@pytest.mark.xfail(reason="no-fork-where-plan-changed", strict=True)
def test_a_job_is_replayed_and_forked_where_a_resume_changed_its_batch(shell):
    write_program(shell)
    shell.run(*RUN, "run", "--until", 10, "job.py", code=75)
    write_program(shell, batch=[(0, 12), (10, 24)], body="time.sleep(0.2 * (step.number > 12))")
    shell.run(*RUN, "run", "--checkpoint-every", 0, "job.py")
    shell.run("replay", "--dir", "run", "--step", 9)
    assert 10 not in Target.of_run(shell.folder / "run").status().checkpoints
    shell.run("fork", "run", "--at", 10, "--dir", "fork")
