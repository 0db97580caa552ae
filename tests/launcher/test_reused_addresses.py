"""A host that takes a dropped host's address is told apart from it, by its ledger's id."""

import os
import shutil
import signal

import pytest

from samestep.storage.rollback_guard import note_path
from tests.launcher.hosts import Hosts, entries_in
from tests.launcher.test_former_hosts import is_refused

pytestmark = pytest.mark.slow

OPTIONS = "--spares", 2, "--machine-timeout", 2
REFUSAL = "another ledger has taken the place of"


def is_whole(status):
    return all(each.pid and not each.waiting_for for each in status.coordinators)


def commit_without_b(shell):
    """D takes C's address, and B falls behind. C's memory is returned with the job."""
    job = Hosts(shell, "ABC", *OPTIONS, *shell.endless)
    job.reach(3)
    shell.status_when(is_whole, job.target)
    job.kill()
    memory = note_path(job.target.addresses[2]).read_bytes()
    job.reboot()
    job = Hosts(shell, "ABC", *OPTIONS, *shell.endless, disks="ABD")
    status = shell.status_when(is_whole, job.target)
    pids = [each.pid for each in status.coordinators]
    os.kill(pids[1], signal.SIGSTOP)
    return job, memory, pids, job.reach(job.reach(0).committed_steps + 40).committed_steps


@pytest.mark.parametrize("reboots", [True, False])
def test_a_dropped_host_makes_no_majority_at_an_address_that_another_has_had(shell, reboots):
    options = *OPTIONS, *shell.endless
    job, memory, _, confirmed = commit_without_b(shell)
    job.kill()
    note_path(job.target.addresses[2]).write_bytes(memory)
    if reboots:
        job.reboot()
    shutil.rmtree(shell.folder / "A")
    job = Hosts(shell, "ABC", "--until", confirmed - 1, *options)
    assert is_refused(shell, job, REFUSAL)
    newest = entries_in(shell.folder / "D")[:-1]
    Hosts(shell, "ABC", "--until", confirmed + 5, *options, disks="ABD").ends_with(75)
    assert entries_in(shell.folder / "A")[: len(newest)] == newest


def test_nor_does_it_beside_a_coordinator_that_has_run_throughout(shell):
    job, _, pids, _ = commit_without_b(shell)
    for at in 0, 2:
        job.commands[at].signal(signal.SIGKILL)
        os.kill(pids[at], signal.SIGKILL)
        shell.until(lambda at=at: pids[at] not in shell.processes())
    shutil.rmtree(shell.folder / "A")
    lagging = entries_in(shell.folder / "B")
    os.kill(pids[1], signal.SIGCONT)
    back = Hosts(shell, "ABC", *OPTIONS, *shell.endless, without="B")
    assert is_refused(shell, back, REFUSAL)
    assert entries_in(shell.folder / "A") == []
    assert entries_in(shell.folder / "B")[: len(lagging)] == lagging


def test_a_job_goes_on_while_any_two_disks_are_its_last(shell):
    """One is new, the old one is back, another is new, and then two have changed places."""
    for number, disks in enumerate(["ABC", "ABD", "ABC", "EBC", "CFE"], 1):
        job = Hosts(shell, "ABC", "--until", 3 * number, *shell.endless, disks=disks)
        job.ends_with(75)
        job.reboot()
    first = entries_in(shell.folder / "D")[:-1]
    assert first and entries_in(shell.folder / "F")[: len(first)] == first
