"""deploy/slurm.sh around a real job, with stand-ins for Slurm's commands.

`with_slurm.sh` runs it under Slurm itself.
"""

import os
import signal
import sys
from pathlib import Path

import pytest

from samestep.client import Target
from samestep.core.messages.agents import StopRequest
from samestep.transport.access import read_secret
from tests.launcher.hosts import kill_all

pytestmark = pytest.mark.slow
SCRIPT = Path(__file__).parents[2] / "deploy/slurm.sh"


def submit(shell, *arguments, then, left_s=3600, **others):
    """`srun` runs one task, and `then` what the other tasks make it do.

    In the last minute the script may exit before its task, which the test must then end.
    """
    commands = {
        "srun": f'while [[ $1 == --* ]]; do shift; done; "$@" & echo $! >task; wait; {then}',
        "scancel": 'kill -TERM $(cat task); echo "$2" >signalled',
        "squeue": f"date -d '{left_s} seconds' +%FT%T",
        "scontrol": 'echo "$@" >>scontrol.log',
    }
    env = others.pop("env", {})
    commands |= others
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
    } | env
    address = shell.address()
    options = "--coordinators", 1, "--port", address.rpartition(":")[2]
    script = shell.start("job", *options, *arguments, program=("bash", SCRIPT), env=env)
    script.address = address
    return script


def running(shell, script):
    shell.until(lambda: (task := shell.folder / "task").exists() and task.read_text())
    secret = read_secret(shell.folder / "job/secret")
    shell.status_when(
        lambda now: now.committed_steps, target := Target(None, (script.address,), secret)
    )
    return target


def run_out_of_time(shell, **options):
    script = submit(shell, *shell.endless, **options)
    running(shell, script)
    script.signal(signal.SIGUSR1)
    script.ends_with(75)


def requeues(shell):
    log = shell.folder / "scontrol.log"
    return log.read_text().splitlines() if log.exists() else []


@pytest.mark.parametrize("order", ["1 2 3 4", "4 3 2 1"])
def test_the_limit_stops_a_job_with_spares_whichever_task_hears_first(shell, order):
    srun = """while [[ $1 == --* ]]; do shift; done
    for n in 1 2 3 4; do
        SLURMD_NODENAME=127.0.0.$n "${@/samestep-/disk$n-}" & echo $! >task$n
    done; echo started >task; wait; exit 137"""
    scancel = f"for n in {order}; do kill -TERM $(cat task$n); sleep 0.5; done"
    env = {"SLURM_JOB_NODELIST": "127.0.0.[1-4]", "SPARES": "2"}
    script = submit(shell, *shell.endless, then="", srun=srun, scancel=scancel, env=env)
    shell.status_when(lambda now: len(now.agents) == 4, running(shell, script))
    script.signal(signal.SIGUSR1)
    script.ends_with(75)
    assert requeues(shell) == ["requeue 0"]
    status = shell.run("status", "--dir", "job/checkpoints", "--json").json
    assert status["committed_steps"] in status["checkpoints"]


def test_a_killed_task_does_not_decide_how_the_job_ended(shell):
    run_out_of_time(shell, then="exit 137")
    assert requeues(shell) == ["requeue 0"]


def test_a_killed_task_does_not_decide_how_the_job_finished(shell):
    submit(shell, "--until", 5, shell.script, then="exit 137").ends_with(75)
    submit(shell, shell.script, then="exit 137").ends_with(0)
    assert requeues(shell) == []


def test_a_task_that_never_ends_does_not_hold_up_the_requeue(shell):
    run_out_of_time(shell, then="exec sleep 1000", left_s=0)
    assert requeues(shell) == ["requeue 0"]
    kill_all(shell)


def test_an_earlier_stop_is_not_taken_for_this_runs(shell):
    submit(shell, "--until", 5, shell.script, then="exit 75").ends_with(75)
    submit(shell, "--seed-of-no-option", shell.script, then="exit 2", left_s=0).ends_with(2)
    assert requeues(shell) == []


@pytest.mark.parametrize("is_warned", [False, True])
def test_a_users_stop_just_before_the_limit_is_not_undone(shell, is_warned):
    lingers = "until [[ -e leave ]]; do sleep 0.05; done; exit 75"
    script = submit(shell, *shell.endless, then=lingers, left_s=120)
    running(shell, script).stop(120)
    if is_warned:
        script.signal(signal.SIGUSR1)
        shell.until((shell.folder / "signalled").exists)
    (shell.folder / "leave").touch()
    script.ends_with(75)
    assert requeues(shell) == []


@pytest.mark.parametrize("is_first", [False, True])
def test_a_users_stop_that_overlaps_the_warning_is_not_undone(shell, is_first):
    script = submit(shell, "--deadline", 600, *shell.endless, "--gate", "open", then="exit 75")
    target = running(shell, script)
    shell.status_when(lambda now: now.committed_steps == 10, target)
    if is_first:
        target.request(StopRequest(), 120)
    script.signal(signal.SIGUSR1)
    shell.until((shell.folder / "signalled").exists)
    if not is_first:
        target.request(StopRequest(), 120)
    (shell.folder / "open").touch()
    script.ends_with(75)
    assert requeues(shell) == []


def test_an_arrays_element_names_only_itself(shell):
    env = {"SLURM_JOB_ID": "36", "SLURM_ARRAY_JOB_ID": "36", "SLURM_ARRAY_TASK_ID": "2"}
    run_out_of_time(shell, then="exit 75", env=env)
    assert (shell.folder / "signalled").read_text() == "36_2\n"
    assert requeues(shell) == ["requeue 36_2"]


def test_a_job_that_lacks_a_node_for_long_is_requeued(shell):
    commands = {
        "srun": """while [[ $1 == --* ]]; do shift; done
        SLURMD_NODENAME=127.0.0.2 "${@/samestep-/disk2-}" & echo $! >task2
        SLURMD_NODENAME=127.0.0.1 "$@" & echo $! >task; wait; exit 137""",
        "sleep": "[[ -e hurry ]] || exec /bin/sleep 1",
    }
    env = {"SLURM_JOB_NODELIST": "127.0.0.[1-2]"}
    script = submit(shell, *shell.endless, then="", env=env, **commands)
    target = running(shell, script)
    os.kill(int((shell.folder / "task2").read_text()), signal.SIGKILL)
    shell.status_when(lambda now: "1 more of 2" in now.waiting_for, target)
    (shell.folder / "hurry").touch()
    script.ends_with(75)
    kill_all(shell)  # Slurm ends the tasks of a job whose script has exited.
    assert requeues(shell) == ["requeue 0"]


def test_a_job_that_has_lost_nodes_and_its_leader_is_requeued(shell):
    commands = {
        "srun": "echo $$ >task; exec /bin/sleep 1000",
        "squeue": "[[ $* == *%D ]] && echo 1 || echo NONE",
        "sleep": "[[ -s task ]] || exec /bin/sleep 1",
    }
    submit(shell, "job.py", then="", env={"SLURM_JOB_NUM_NODES": "3"}, **commands).ends_with(69)
    assert requeues(shell) == ["requeue 0"]


def test_a_job_that_gets_nowhere_is_not_requeued_for_ever(shell):
    for _ in range(3):
        submit(shell, "job.py", then="", srun="exit 69", env={"SLURM_JOB_ID": "7"}).ends_with(69)
    assert requeues(shell) == ["requeue 7"] * 2
