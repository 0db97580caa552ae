"""The command of `deploy/kubernetes.yaml`, with a loopback address for each pod."""

import os
import re
import signal
import sys
from pathlib import Path

import pytest
import yaml

from samestep.client import Target
from samestep.core.errors import TURNED_AWAY
from tests.interface.small_jobs import write
from tests.launcher.hosts import kill_all

MANIFEST = Path(__file__).parents[2] / "deploy" / "kubernetes.yaml"
OBJECTS = {each["kind"]: each for each in yaml.safe_load_all(MANIFEST.read_text())}
JOB = OBJECTS["Job"]
CONTAINER = JOB["spec"]["template"]["spec"]["containers"][0]


def start_pods(shell, count, *arguments, program=None):
    """Returns the pods, and a function that starts another in a pod's place."""
    command, program = CONTAINER["command"], program or shell.endless
    network = f"127.{1 + os.getpid() // 250 % 250}.{os.getpid() % 250}"
    (shell.folder / "secret").write_text(shell.secret)
    shell.environment |= {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "SAMESTEP_SECRET_FILE": "secret",
        "CHECKPOINTS": "shared",
        "JOB_UID": str(len(shell.commands)),
        "SLURM_JOB_NODELIST": f"{network}.[1-{count}]",
    }

    def pod(number, disk):
        options = "--dir", disk, "--checkpoint-dir", "shared", *arguments, *program
        return shell.start(
            *options, program=command, env={"SLURMD_NODENAME": f"{network}.{number}"}
        )

    return [pod(number, f"disk{number}") for number in range(1, count + 1)], pod


def test_the_sizes_agree():
    count = JOB["spec"]["completions"]
    assert JOB["spec"]["parallelism"] == count
    assert {f"--hosts=train-[0-{count - 1}].train", "--spares=1"} <= {*CONTAINER["args"]}
    assert OBJECTS["PodDisruptionBudget"]["spec"]["minAvailable"] == count - 1


@pytest.mark.slow
def test_an_eviction_stops_nothing_and_the_replacement_is_the_next_spare(shell):
    spares = [each for each in CONTAINER["args"] if each.startswith("--spares")]
    pods, pod = start_pods(shell, 4, *spares, "--coordinators", 1, "--machine-timeout", 600)
    target = Target.of_run(shell.folder / "disk1")
    for turn in range(2):
        before = shell.status_when(lambda x: x.committed_steps and len(x.agents) == 4, target)
        homes = [each.home for each in before.agents if not each.spare]
        at = max(int(home.rpartition("-")[2]) for home in homes)
        pods[at].signal(signal.SIGTERM)
        pods[at].ends_with(75)
        pods[at] = pod(at + 1, f"empty disk {turn}")
        steps = target.status(600).committed_steps + 5
        now = shell.status_when(lambda now, steps=steps: now.committed_steps > steps, target)
        assert (now.machines, now.last_halt, now.faults) == (3, None, [])
    shell.status_when(lambda now: len(now.agents) == 4, target)
    for each in pods:
        each.signal(signal.SIGTERM)
    for each in pods:
        each.ends_with(75)
    assert "with a checkpoint" in target.status().last_halt.reason


@pytest.mark.slow
def test_only_the_pod_that_is_ended_exits_and_its_replacement_resumes(shell):
    """The job has no spare left."""
    pods, pod = start_pods(shell, 3)
    target = Target.of_run(shell.folder / "disk1")
    shell.status_when(lambda now: now.committed_steps, target)
    pods[2].signal(signal.SIGTERM)
    pods[2].ends_with(75)
    stopped_at = int(shell.until(lambda: re.search(r"stopped after (\d+)", pods[0].out))[1])
    pods[2] = pod(3, "empty disk")
    shell.status_when(lambda now: now.committed_steps > stopped_at + 5, target)
    assert [each.process.poll() for each in pods] == [None] * 3
    for each in pods:
        each.signal(signal.SIGTERM)
    for each in pods:
        each.ends_with(75)


@pytest.mark.slow
def test_a_pod_that_comes_after_the_finish_succeeds_but_the_next_job_runs(shell):
    pods, pod = start_pods(shell, 2, "--coordinators", 1, program=[shell.script])
    for each in pods:
        each.ends_with(0)
    assert "no leader" not in pod(2, "empty disk").ends_with(0).err
    for each in start_pods(shell, 2, "--no-such-option")[0]:
        each.ends_with(2)


@pytest.mark.slow
def test_a_pod_that_is_turned_away_does_not_fail_the_others(shell):
    write(shell, steps=10**6)
    pods, pod = start_pods(shell, 3, "--min-machines", 2, "--coordinators", 1, program=["train.py"])
    target = Target.of_run(shell.folder / "disk1")
    shell.status_when(lambda now: now.committed_steps > 5 and now.machines == 3, target)
    pods[2].signal(signal.SIGTERM)
    pods[2].ends_with(75)
    write(shell, before="is_newer = True", steps=10**6)
    code = (odd := pod(3, "empty disk")).process.wait(120)
    assert TURNED_AWAY in odd.err and not target.status(120).over
    rules = [each for each in JOB["spec"]["podFailurePolicy"]["rules"] if "onExitCodes" in each]
    actions = {code: each["action"] for each in rules for code in each["onExitCodes"]["values"]}
    assert (actions[code], actions[2]) == ("Ignore", "FailJob")
    kill_all(shell, *pods[:2])
