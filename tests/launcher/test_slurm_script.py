"""deploy/slurm.sh around a real job, with stand-ins for Slurm's commands.

`with_slurm.sh` runs it under Slurm itself.
"""

import os
import sys
import time
from pathlib import Path

import pytest

from tests.launcher.hosts import kill_all

pytestmark = pytest.mark.slow
SCRIPT = Path(__file__).parents[2] / "deploy/slurm.sh"


def submit(shell, *arguments, then, left_s=0):
    """`srun` runs one task, and `then` what the other tasks make it do."""
    commands = {
        "srun": f'while [[ $1 == --* ]]; do shift; done; "$@"; {then}',
        "squeue": f"date -d @{int(time.time()) + left_s} +%FT%T",
        "scontrol": 'echo "$@" >>scontrol.log',
    }
    (folder := shell.folder / "bin").mkdir(exist_ok=True)
    for name, text in commands.items():
        (folder / name).write_text(f"#!/bin/bash\n{text}\n")
        (folder / name).chmod(0o755)
    env = {
        "PATH": f"{folder}:{Path(sys.executable).parent}:{os.environ['PATH']}",
        "SLURM_JOB_ID": str(len(shell.commands)),
        "SLURM_JOB_NODELIST": "127.0.0.1",
        "TMPDIR": str(shell.folder),
        "WORKERS": "1",
    }
    options = "--coordinators", 1, "--port", shell.address().rpartition(":")[2]
    return shell.start("job", *options, *arguments, program=("bash", SCRIPT), env=env)


def requeues(shell):
    log = shell.folder / "scontrol.log"
    return log.read_text().splitlines() if log.exists() else []


def test_a_killed_task_does_not_decide_how_the_job_ended(shell):
    submit(shell, "--until", 5, shell.script, then="exit 137").ends_with(75)
    assert requeues(shell) == ["requeue 0"]
    submit(shell, shell.script, then="exit 137").ends_with(0)
    assert requeues(shell) == ["requeue 0"]


def test_a_task_that_never_ends_does_not_hold_up_the_requeue(shell):
    submit(shell, "--until", 5, shell.script, then="exec sleep 1000").ends_with(75)
    assert requeues(shell) == ["requeue 0"]
    kill_all(shell)


def test_an_earlier_stop_is_not_taken_for_this_runs(shell):
    submit(shell, "--until", 5, shell.script, then="exit 75", left_s=3600).ends_with(75)
    submit(shell, "--seed-of-no-option", shell.script, then="exit 2").ends_with(2)
    assert requeues(shell) == []
