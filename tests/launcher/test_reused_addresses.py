"""A host that takes a dropped host's address is told apart from it, by its ledger's id."""

import os
import shutil
import signal

import pytest

from tests.launcher.hosts import Hosts, entries_in
from tests.launcher.test_former_hosts import is_refused

pytestmark = pytest.mark.slow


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
    assert is_refused(shell, job, "another ledger has taken the place of")
    newest = entries_in(shell.folder / "D")[:-1]
    Hosts(shell, "ABC", "--until", confirmed + 5, *options, disks="ABD").ends_with(75)
    assert entries_in(shell.folder / "A")[: len(newest)] == newest


def test_a_job_goes_on_while_any_two_disks_are_its_last(shell):
    """One is new, the old one is back, another is new, and then two have changed places."""
    for number, disks in enumerate(["ABC", "ABD", "ABC", "EBC", "CFE"], 1):
        job = Hosts(shell, "ABC", "--until", 3 * number, *shell.endless, disks=disks)
        job.ends_with(75)
        job.reboot()
    first = entries_in(shell.folder / "D")[:-1]
    assert first and entries_in(shell.folder / "F")[: len(first)] == first
