"""A host that takes a dropped host's address makes no new list of coordinators."""

import os
import shutil
import signal

import pytest

from tests.launcher.hosts import Hosts, steps_in
from tests.open.expected import expect, open_bug


@pytest.mark.slow
@open_bug("reused-address-drops-commits")
def test_a_dropped_host_makes_no_majority_at_an_address_that_another_has_had(shell):
    options = "--spares", 2, "--machine-timeout", 2, *shell.endless
    job = Hosts(shell, "ABC", "--until", 3, *shell.endless)
    job.ends_with(75)
    job.reboot()
    job = Hosts(shell, "ABC", *options, disks="ABD")
    status = shell.status_when(
        lambda now: all(x.pid and not x.waiting_for for x in now.coordinators), job.target
    )
    os.kill(status.coordinators[1].pid, signal.SIGSTOP)
    confirmed = job.reach(job.reach(0).committed_steps + 40).committed_steps
    job.kill()
    job.reboot()
    shutil.rmtree(shell.folder / "A")
    job = Hosts(shell, "ABC", "--until", confirmed - 1, *options)
    shell.until(lambda: any(each.process.poll() is not None for each in job.commands))
    codes = {each.process.poll() for each in job.commands}
    job.kill()
    assert 2 in codes or steps_in(shell.folder / "B") < confirmed
    expect(2 in codes)
