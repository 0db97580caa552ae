"""Folders, file systems and kernels that allow less than usual."""

import errno
import fcntl
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from samestep import load_state
from samestep.core.errors import UsageError
from samestep.system.lock import is_locked, lock_folder

RUN = "run", "--dir", "run", "--coordinators", 1


@pytest.fixture
def unprivileged(tmp_path):
    """A command that runs Python so that file modes bind it, even for root."""
    drop = "setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"
    if not os.getuid() and (not shutil.which(drop[0]) or subprocess.call([*drop, "true"])):
        pytest.skip("root cannot give up its rights here")
    yield *(() if os.getuid() else drop), sys.executable
    subprocess.call(["chmod", "-R", "u+rwX", tmp_path])


def test_the_parent_of_the_checkpoint_folder_need_not_be_listable(shell, unprivileged):
    (shell.folder / "scratch/mine").mkdir(parents=True)
    (shell.folder / "scratch").chmod(0o311)
    line = "-m", "samestep", *RUN, "--checkpoint-dir", "scratch/mine", shell.script
    shell.run(*line, program=unprivileged)
    assert load_state(shell.folder / "scratch/mine")["total"] == shell.total


@pytest.mark.slow
@pytest.mark.parametrize("killed", [False, True])
def test_a_run_that_is_read_only_can_be_read(shell, unprivileged, killed):
    run = shell.start(*RUN, shell.script, *["--gate", "never"] * killed)
    if killed:  # Its commits are then in SQLite's log alone, and an archive may omit the index.
        shell.status_when(lambda now: now.committed_steps == 10)
        run.process.kill()
        shell.until(lambda: not shell.processes())
        (shell.folder / "run/coordinator-0/ledger.sqlite-shm").unlink()
    run.process.wait()
    subprocess.check_call(["chmod", "-R", "a-w", shell.folder / "run"])
    reader = *unprivileged, "-m", "samestep"
    status = shell.run("status", "--dir", "run", "--json", program=reader).json
    assert status["committed_steps"] == (10 if killed else 20)
    shell.run("verify", "--dir", "run", program=reader)
    shell.run("-c", "import samestep; samestep.load_state('run')", program=unprivileged)


@pytest.mark.parametrize("call", ["flock", "lockf"])
def test_a_file_system_without_locks_is_named(tmp_path, monkeypatch, call):
    def unsupported(*_):
        raise OSError(errno.ENOSYS, "Function not implemented")

    monkeypatch.setattr(fcntl, call, unsupported)
    with pytest.raises(UsageError, match="without file locks"):
        lock_folder(tmp_path, "it is in use")
    assert not is_locked(tmp_path)


@pytest.mark.parametrize(
    ("end", "requeued"),
    [
        ("echo NONE", False),
        ("date -d '1 hour' +%FT%T", False),
        ("date -d '3 min' +%FT%T", False),
        ("date -d '3 min' +%FT%T", True),
    ],
)
def test_slurm_requeues_a_stopped_job_only_at_its_time_limit(shell, end, requeued):
    warning = "kill -USR1 $PPID; until [ -e stopped ]; do sleep 0.05; done; "
    stubs = {"squeue": end, "scancel": "touch stopped", "scontrol": 'echo "$@"'}
    for name, text in (stubs | {"srun": warning * requeued + "exit 75"}).items():
        (shell.folder / name).write_text(f"#!/bin/sh\n{text}\n")
        (shell.folder / name).chmod(0o755)
    script = Path(__file__).parents[2] / "deploy/slurm.sh"
    env = {"PATH": f"{shell.folder}:{os.environ['PATH']}", "SLURM_JOB_ID": "7"}
    out = shell.run(script, "job", "job.py", program=["bash"], env=env, code=75).out
    assert out == "requeue 7\n" * requeued
