"""The command of `deploy/kubernetes.yaml`, in a pod that does not fit its job."""

import signal

import pytest

from samestep.client import Target
from samestep.core.errors import TURNED_AWAY
from tests.interface.small_jobs import write
from tests.launcher.test_kubernetes import JOB, start_pods
from tests.open.expected import expect, open_bug


@pytest.mark.slow
@pytest.mark.usefixtures("leave_nothing")
@open_bug("kubernetes-turned-away-pod-fails-the-job")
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
    rules = (x for x in JOB["spec"]["podFailurePolicy"]["rules"] if x["action"] == "FailJob")
    expect(all(code not in each["onExitCodes"]["values"] for each in rules))
