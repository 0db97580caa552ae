"""A folder that a job is using, or has used, is not spoiled by a second command."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from samestep import load_state
from samestep.client import NoLeader, Target
from samestep.core.messages.agents import StopRequest
from samestep.system.lock import lock_folder
from tests.launcher.hosts import Hosts, entries_in, kill_all, steps_in

pytestmark = pytest.mark.slow


def files_in(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("first", ["launch", "run"])
def test_a_second_start_leaves_a_running_job_within_reach(shell, first):
    starts = {
        "launch": lambda: Hosts(shell, "A", *shell.endless).commands[0],
        "run": lambda: shell.start("run", "--dir", "A", *shell.endless),
    }
    job = starts[first]()
    shell.status_when(lambda now: now.committed_steps, "A")
    for start in starts.values():
        assert "already run" in start().ends_with(2).err
    shell.run("stop", "--dir", "A")
    job.ends_with(75)


def test_a_copy_of_a_running_hosts_folder_does_not_steer_the_original(shell):
    job = Hosts(shell, "A", shell.script, "--gate", "open")
    job.reach(10)
    subprocess.call(["cp", "-a", "A", "copy"], cwd=shell.folder)  # Drafts may vanish meanwhile.
    for request in ["stop"], ["resize", "--machines", 2]:
        assert "is a copy" in shell.run(*request, "--dir", "copy", code=2).err
    lock = lock_folder(shell.folder / "copy", "")  # As when a run is starting there.
    with pytest.raises(NoLeader):
        Target.of_run(shell.folder / "copy").request(StopRequest(), 1)
    os.close(lock)
    (shell.folder / "link").symlink_to("A")
    assert shell.status_when(lambda _: True, "link").wanted_machines == 1
    (shell.folder / "open").touch()
    job.ends_with(0)


def test_stop_refuses_the_shared_folder_of_a_running_job(shell):
    job = shell.start("run", "--dir", "run", "--checkpoint-dir", "shared", *shell.endless)
    shell.until(lambda: list(shell.folder.glob("shared/history/*.v1")))
    assert "is a shared folder" in shell.run("stop", "--dir", "shared", code=2).err
    shell.run("stop", "--dir", "run")
    job.ends_with(75)
    shell.run("stop", "--dir", "shared")


def test_a_runs_folder_is_no_other_jobs_shared_folder(shell):
    shell.run("run", "--dir", "old", "--until", 5, shell.script, code=75)
    before = files_in(shell.folder / "old")
    refused = shell.run("run", "--dir", "new", "--checkpoint-dir", "old", shell.script, code=2)
    assert "is the --dir of another run" in refused.err
    assert files_in(shell.folder / "old") == before
    shell.run("run", "--dir", "old", "--checkpoint-dir", "old", shell.script)


def test_hosts_that_were_given_a_copy_of_a_run_keep_their_own_ledgers(shell):
    shell.run("run", "--dir", "run", "--machines", 3, "--until", 5, shell.script, code=75)
    for letter in "ABCD":
        shutil.copytree(shell.folder / "run", shell.folder / letter)
    Hosts(shell, "ABCD", "--until", 12, shell.script).ends_with(75)
    before = entries_in(shell.folder / "B")
    newest = {path.name for path in shell.folder.glob("B/agent-1/checkpoints/*")}
    Hosts(shell, "BCD", "--until", 13, shell.script).ends_with(75)
    assert entries_in(shell.folder / "B/coordinator-0")[: len(before)] == before
    assert max(newest) in {path.name for path in shell.folder.glob("B/agent-0/checkpoints/*")}


@pytest.mark.parametrize("restored", [False, True])
def test_a_stopped_run_may_be_copied_over_a_killed_one(shell, restored):
    run, backup = shell.folder / "run", shell.folder / "backup"
    command = "run", "--dir", "run", shell.script, "--gate", "open"
    if restored:
        shell.run(*command[:3], "--until", 5, *command[3:], code=75)
        shutil.copytree(run, backup)
    job = shell.start(*command)
    shell.status_when(lambda now: now.committed_steps == 10)
    kill_all(shell, job)
    (shell.folder / "open").touch()
    if restored:
        shutil.copytree(backup, run, dirs_exist_ok=True)
        assert steps_in(run) == 5
    else:
        shutil.copytree(run, backup)
    shell.run(*command)
    shutil.copytree(run, backup, dirs_exist_ok=True)
    assert steps_in(backup) == 20 and load_state(backup)["total"] == shell.total


def test_reading_a_stopped_run_makes_no_file_in_it(shell):
    shell.run("run", "--dir", "run", "--until", 5, shell.script, code=75)
    for log in shell.folder.glob("run/coordinator-[01]/*-wal"):
        log.unlink()  # As earlier releases left it.
    before = files_in(shell.folder / "run")
    shell.run("steps", "--dir", "run")
    assert files_in(shell.folder / "run") == before


def test_stop_refuses_the_shared_folder_of_a_job_that_is_resuming(shell):
    command = "run", "--dir", "run", "--coordinators", 1, "--checkpoint-dir", "shared"
    script, gate = shell.folder / "slow_start.py", shell.folder / "open"
    wait = "import os, time\nwhile not os.path.exists('open'):\n    time.sleep(0.02)\n"
    script.write_text(wait + Path(shell.script).read_text())
    gate.touch()
    shell.run(*command, "--until", 10, script, code=75)
    gate.unlink()
    job = shell.start(*command, script)
    address = shell.status_when(lambda now: now.agents).coordinators[0].address
    assert address in shell.run("stop", "--dir", "shared", code=2).err
    gate.touch()
    job.ends_with(0)
