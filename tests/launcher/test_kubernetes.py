"""The command of `deploy/kubernetes.yaml`, with a loopback address for each pod."""

import os
import re
import signal
import sys
from pathlib import Path

import pytest
import yaml

from samestep.client import Target

MANIFEST = Path(__file__).parents[2] / "deploy" / "kubernetes.yaml"


@pytest.mark.slow
def test_only_the_pod_that_is_ended_exits_and_its_replacement_resumes(shell):
    job = next(each for each in yaml.safe_load_all(MANIFEST.read_text()) if each["kind"] == "Job")
    command = job["spec"]["template"]["spec"]["containers"][0]["command"]
    network = f"127.{1 + os.getpid() // 250 % 250}.{os.getpid() % 250}"
    (shell.folder / "secret").write_text(shell.secret)
    shell.environment |= {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "SAMESTEP_SECRET_FILE": "secret",
        "SLURM_JOB_NODELIST": f"{network}.[1-3]",
    }

    def pod(number, disk):
        options = "--dir", disk, "--checkpoint-dir", "shared", *shell.endless
        return shell.start(
            *options, program=command, env={"SLURMD_NODENAME": f"{network}.{number}"}
        )

    pods = [pod(number, f"disk{number}") for number in (1, 2, 3)]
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
