"""With no shared folder, no launch goes on from less than one of its hosts knows of."""

import shutil
import signal

import pytest

from samestep.client import NoLeader
from tests.launcher.hosts import Hosts, entries_in, steps_in
from tests.launcher.test_former_hosts import is_refused

pytestmark = pytest.mark.slow


def leave_a_majority_of_the_first_set(shell, *, reboot):
    """B and C have three steps, since B's disk is put back. A and D have nine."""
    Hosts(shell, "ABC", "--until", 3, *shell.endless).ends_with(75)
    shutil.copytree(shell.folder / "B", shell.folder / "backup")
    job = Hosts(shell, "ABD", "--until", 9, *shell.endless)
    job.ends_with(75)
    shutil.rmtree(shell.folder / "B")
    (shell.folder / "backup").rename(shell.folder / "B")
    if reboot:
        job.reboot()


def callers(target):
    """How many hosts have called each coordinator that answers."""

    async def ask(client, _left_s):
        with pytest.raises(NoLeader):
            await client.status(0.5)
        return [word.hosts for word in client.words.values()]

    return target._run(ask, 1)


def launch_with_a_slow_spare(shell, letters, *options):
    """The last host calls two coordinators, and is then too slow to start its agent."""
    options = "--spares", 1, *options, *shell.endless
    job = Hosts(shell, letters, *options, without=letters[2])
    shell.until(lambda: callers(job.target) == [3, 3])
    job.commands[-1].signal(signal.SIGSTOP)
    job.commands += Hosts(shell, letters, *options, without=letters[:2] + letters[3]).commands
    return job


def test_empty_first_hosts_begin_no_job_beside_a_spares_ledger(shell):
    Hosts(shell, "ABC", "--until", 9, *shell.endless).ends_with(75)
    assert is_refused(
        shell, launch_with_a_slow_spare(shell, "DEFC", "--until", 3), "they lack commits"
    )
    Hosts(shell, "DCA", "--until", 12, *shell.endless).ends_with(75)


def test_a_majority_of_an_earlier_set_does_not_go_on_beside_a_spares_ledger(shell):
    leave_a_majority_of_the_first_set(shell, reboot=True)
    confirmed = entries_in(shell.folder / "A")[:-1]
    assert is_refused(
        shell, launch_with_a_slow_spare(shell, "BCED", "--until", 6), "they lack commits"
    )
    Hosts(shell, "ABD", "--until", 12, *shell.endless).ends_with(75)
    assert entries_in(shell.folder / "B")[: len(confirmed)] == confirmed


def test_a_host_that_comes_after_the_others_have_passed_its_ledger_says_so(shell):
    leave_a_majority_of_the_first_set(shell, reboot=True)
    options = "--spares", 1, *shell.endless
    job = Hosts(shell, "BCED", *options, without="D")
    job.reach(30)
    assert "lack commits" in Hosts(shell, "BCED", *options, without="BCE").ends_with(2)
    job.kill()
    assert steps_in(shell.folder / "D") == 9


def test_a_disk_that_was_put_back_makes_no_majority_while_its_machine_remembers(shell):
    leave_a_majority_of_the_first_set(shell, reboot=False)
    options = "--until", 6, *shell.endless
    for _ in range(2):
        assert is_refused(shell, Hosts(shell, "EBC", *options))
    shell.run("adopt", "--dir", "B")
    shell.run("adopt", "--dir", "C")
    Hosts(shell, "EBC", "--until", 4, *shell.endless).ends_with(75)
    Hosts(shell, "EBC", *options).ends_with(75)


def test_checkpoints_that_an_adoption_gave_up_refuse_no_later_start(shell):
    Hosts(shell, "ABCG", "--until", 3, *shell.endless).ends_with(75)
    Hosts(shell, "ABG", "--until", 12, *shell.endless).ends_with(75)
    shutil.rmtree(shell.folder / "G/coordinator-2")
    shell.run("adopt", "--dir", "C")
    for until in 5, 7:
        Hosts(shell, "CEFG", "--until", until, *shell.endless).ends_with(75)
