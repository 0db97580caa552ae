"""SIGTERM to `launch` on hosts that have coordinators."""

import signal

import pytest

from tests.launcher.test_launch import Launch


@pytest.mark.slow
def test_a_job_goes_on_when_most_of_its_coordinators_hosts_leave_at_once(shell):
    job = Launch(shell, 4, "--min-machines", 2, *shell.endless)
    shell.status_when(lambda now: now.committed_steps and now.machines == 4, job.target)
    first, *leavers, last = job.machines
    for each in leavers:
        each.signal(signal.SIGTERM)
    for each in leavers:
        each.ends_with(75)
    steps = job.target.status(600).committed_steps
    now = shell.status_when(lambda now: now.committed_steps > steps + 5, job.target)
    assert (now.machines, now.last_halt) == (2, None)
    last.signal(signal.SIGTERM)
    assert "stopped after" in first.ends_with(75).out
    last.ends_with(75)
