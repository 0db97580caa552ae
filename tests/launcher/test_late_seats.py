"""A host with a seat that is launched just after its run has stopped."""

import os

import pytest

from tests.launcher.hosts import Hosts

IMPATIENT = "from samestep.system import patience\npatience.CUT_OFF_S = 15"


def launch_late(shell, timeout_s):
    options = "--checkpoint-dir", "shared", "--spares", 1, *shell.endless
    job = Hosts(shell, "ABC", *options)
    shell.status_when(
        lambda now: now.committed_steps and not any(x.waiting_for for x in now.coordinators),
        job.target,
    )
    job.kill()
    Hosts(shell, "ABC", "--until", 1, *options, without="C").ends_with(75)
    (hook := shell.folder / "hook").mkdir()
    (hook / "sitecustomize.py").write_text(IMPATIENT)
    shell.environment["PYTHONPATH"] = os.pathsep.join([str(hook), os.getenv("PYTHONPATH", "")])
    (late,) = Hosts(shell, "ABC", "--machine-timeout", timeout_s, *options, without="AB").commands
    return late


@pytest.mark.slow
def test_a_host_with_a_seat_that_has_just_missed_a_stop_exits_with_its_code(shell):
    assert "stopped at step" in launch_late(shell, 60).ends_with(75).err
