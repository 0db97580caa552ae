"""A ledger that the job has left behind never passes for the job's, and none is left too soon."""

import errno
import os
import shutil
import signal
import socket
from contextlib import closing, suppress

import pytest

import samestep
from samestep.client import NoLeader
from samestep.core.errors import UsageError
from samestep.launcher import handover
from samestep.launcher.run_folder import RunFolder
from samestep.protocol.consensus import Write
from samestep.protocol.consensus.messages import with_promise
from samestep.storage.ledger import Ledger
from samestep.transport.tcp import split_address
from tests.launcher.hosts import Hosts, entries_in, kill_all, steps_in
from tests.launcher.test_histories import SHARED, ledgers, run_without

pytestmark = pytest.mark.slow


def test_a_former_coordinators_host_does_not_speak_for_the_job(shell):
    Hosts(shell, "ABC", "--until", 5, *shell.endless).ends_with(75)
    job = Hosts(shell, "DABC", *shell.endless)
    job.reach(10)
    for command in "stop", "status":
        assert job.target.addresses[0] in shell.run(command, "--dir", "C", code=2).err
    shell.run("stop", "--dir", "A")
    job.ends_with(75)
    with pytest.raises(UsageError, match="has gone on"):
        samestep.load_state(shell.folder / "C")
    assert "has gone on" in Hosts(shell, "C", *shell.endless).ends_with(2)
    assert "has gone on" in shell.run("run", "--dir", "C", *shell.endless, code=2).err
    until = steps_in(shell.folder / "A") + 5
    Hosts(shell, "CAB", "--until", until, *shell.endless).ends_with(75)
    assert steps_in(shell.folder / "C") == until


def is_refused(shell, job, why="may lack commits"):
    """Whether the first host to exit found too few of the job's ledgers. It kills the others."""
    shell.until(lambda: any(each.process.poll() is not None for each in job.commands))
    first = next(each for each in job.commands if each.process.poll() is not None)
    job.kill()
    return why in first.ends_with(2).err


@pytest.mark.parametrize("hosts", ["CDE", "CDEAB"], ids=["left out", "only spares"])
def test_readdressed_hosts_with_the_newest_ledgers_are_needed(shell, hosts):
    confirmed = run_without(shell, "ABC", 2)
    best, stale = max(ledgers(shell, "AB"), key=len)[:-1], ledgers(shell, "C")
    options = "--until", confirmed + 5, *shell.endless
    assert is_refused(shell, Hosts(shell, hosts, "--spares", len(hosts) - 3, *options, moved=100))
    assert ledgers(shell, "CDE") == [*stale, [], []]
    Hosts(shell, "DCA", *options, moved=100).ends_with(75)
    assert entries_in(shell.folder / "D")[: len(best)] == best


def test_a_ledger_that_saw_a_stop_may_be_stale_too(shell):
    Hosts(shell, "ABC", "--until", 3, *shell.endless).ends_with(75)
    Hosts(shell, "ABD", "--until", 9, *shell.endless).ends_with(75)
    options = "--until", 6, *shell.endless
    assert is_refused(shell, Hosts(shell, "CEF", *options))
    shell.run("adopt", "--dir", "C")  # As the message says.
    Hosts(shell, "CEF", *options).ends_with(75)
    assert steps_in(shell.folder / "E") == 6


def test_a_ledger_of_earlier_coordinators_makes_no_majority(shell):
    Hosts(shell, "ABC", "--until", 3, *shell.endless).ends_with(75)
    confirmed = run_without(shell, "ABD", 2)
    options = "--until", confirmed + 5, *shell.endless
    assert is_refused(shell, Hosts(shell, "CDE", *options, moved=100))


def go_on_without_a_launcher(shell, letters, lost, *, spares):
    """Its coordinator takes part in the election, and is then lost. Returns the confirmed steps."""
    options = "--spares", spares, "--machine-timeout", 2, *shell.endless
    place = letters.index(lost)
    first = Hosts(shell, letters, *options, without=letters.replace(lost, ""))

    def is_listening():
        with suppress(OSError), socket.create_connection(address):
            return True

    address = split_address(first.target.addresses[place])
    shell.until(is_listening)
    first.commands[0].signal(signal.SIGSTOP)
    rest = Hosts(shell, letters, *options, without=lost)
    status = shell.status_when(
        lambda now: all(x.pid and not x.waiting_for for x in now.coordinators), rest.target
    )
    os.kill(status.coordinators[place].pid, signal.SIGSTOP)
    confirmed = rest.reach(status.committed_steps + 40).committed_steps
    kill_all(shell, *first.commands, *rest.commands)
    return confirmed


def test_an_earlier_list_is_refused_though_one_disk_is_empty_and_another_unmarked(shell):
    Hosts(shell, "ABC", "--until", 3, *shell.endless).ends_with(75)
    confirmed = go_on_without_a_launcher(shell, "ABD", "B", spares=1)
    shutil.rmtree(shell.folder / "A")
    options = "--until", confirmed + 5, *shell.endless
    assert is_refused(shell, Hosts(shell, "ABC", *options))
    newest = ledgers(shell, "D")[0][:-1]
    Hosts(shell, "ABD", *options).ends_with(75)
    assert entries_in(shell.folder / "A")[: len(newest)] == newest


def test_a_host_that_had_all_ledgers_does_not_go_on_alone_from_an_unmarked_one(shell):
    Hosts(shell, "B", "--until", 3, *shell.endless).ends_with(75)
    options = "--until", go_on_without_a_launcher(shell, "ABC", "B", spares=2) + 5, *shell.endless
    assert is_refused(shell, Hosts(shell, "B", *options))
    assert "may lack commits" in shell.run("run", "--dir", "B", *options, code=2).err
    Hosts(shell, "ABC", *options).ends_with(75)


@pytest.mark.parametrize("first", ["A", "ABC"])
def test_a_promise_in_another_list_is_remembered(shell, first):
    Hosts(shell, first, "--until", 3, *shell.endless).ends_with(75)
    later = ",".join(Hosts(shell, "ABD", without="ABD").target.addresses)
    with closing(Ledger(shell.folder / "A/coordinator-0", coordinators=3)) as ledger:
        lists = with_promise(ledger.lists, later, term := ledger.promised + 1, {})
        ledger.write([Write(term, ledger.outline, False, lists=lists)])
    shutil.rmtree(shell.folder / "B", ignore_errors=True)
    options = "--until", 6, *shell.endless
    assert is_refused(shell, Hosts(shell, first, *options), f"may have gone on among {later}")


@pytest.mark.parametrize("marks", ["their own", "the same", "none, as under 0.3.0"])
def test_ledgers_that_a_host_gave_up_earlier_make_no_majority(shell, marks):
    if marks == "the same":  # The list stays, but A has had B's address and so two ledgers.
        Hosts(shell, "BA", "--until", 3, *shell.endless, disks="AB").ends_with(75)
        confirmed = run_without(shell, "BA", 1)
    else:
        Hosts(shell, "A", "--until", 3, *shell.endless).ends_with(75)
        confirmed = run_without(shell, "ABC", 0)
    if marks.startswith("none"):
        for mark in shell.folder.glob("*/*/samestep.coordinators"):
            mark.unlink()
    options = "--until", confirmed + 5, *shell.endless
    assert is_refused(shell, Hosts(shell, "ADE", *options, moved=100))


def test_ledgers_that_a_host_gave_up_do_not_stand_in_for_the_one_that_it_kept(shell):
    Hosts(shell, "A", "--until", 3, *shell.endless).ends_with(75)
    Hosts(shell, "ABC", "--until", 9, *shell.endless).ends_with(75)
    shutil.rmtree(shell.folder / "A/coordinator-0")
    options = "--until", 6, *shell.endless
    assert "may lack commits" in shell.run("run", "--dir", "A", *options, code=2).err
    assert is_refused(shell, Hosts(shell, "A", *options))


def test_ledgers_that_run_has_used_again_count_again(shell):
    Hosts(shell, "A", "--until", 3, *shell.endless).ends_with(75)
    Hosts(shell, "ABC", "--until", 6, *shell.endless).ends_with(75)
    shell.run("adopt", "--dir", "A")
    shell.run("run", "--dir", "A", "--until", 9, *shell.endless, code=75)
    shutil.rmtree(shell.folder / "A/coordinator-0")
    confirmed = entries_in(shell.folder / "A")[:-1]
    Hosts(shell, "ABC", "--until", 12, *shell.endless).ends_with(75)
    assert max(ledgers(shell, "BC"), key=len)[: len(confirmed)] == confirmed


def test_a_later_host_does_not_give_up_a_ledger_that_is_ahead(shell):
    Hosts(shell, "ABC", "--until", 3, *shell.endless).ends_with(75)
    Hosts(shell, "ABD", "--until", 9, *shell.endless).ends_with(75)
    shell.run("adopt", "--dir", "C")
    job = Hosts(shell, "CEFA", *shell.endless)
    assert "so they lack commits" in job.commands[3].ends_with(2).err
    job.kill()
    assert steps_in(shell.folder / "A") == 9


def test_a_new_shared_folder_does_not_stand_in_for_most_ledgers(shell):
    confirmed = run_without(shell, "AB", 1)
    job = Hosts(shell, "B", *SHARED, "--until", confirmed, *shell.endless)
    assert "may lack commits" in job.ends_with(2)


def test_a_longer_ledger_does_not_hide_that_the_job_went_on_elsewhere(shell):
    alone = "--coordinators", 1, *SHARED
    shell.run("run", "--dir", "old", *alone, "--until", 5, *shell.endless, code=75)
    shutil.copytree(shell.folder / "shared", shell.folder / "earlier")
    shell.run("run", "--dir", "old", "--until", 60, *shell.endless, code=75)
    shutil.rmtree(shell.folder / "shared")
    (shell.folder / "earlier").rename(shell.folder / "shared")
    assert steps_in(shell.folder / "old") == 60
    shell.run("run", "--dir", "new", *alone, "--until", 10, *shell.endless, code=75)
    assert "have diverged" in shell.run("status", "--dir", "old", code=2).err


def test_a_ledger_that_was_moved_away_stays_there(shell):
    Hosts(shell, "A", "--until", 5, shell.script).ends_with(75)
    bad = (shell.folder / "A/coordinator-1").rename(shell.folder / "A/coordinator-1.bad")
    before = entries_in(bad)
    Hosts(shell, "A", "--until", 10, shell.script).ends_with(75)
    assert entries_in(bad) == before
    assert len(shell.run("status", "--dir", "A", "--json").json["coordinators"]) == 3


def test_a_killed_job_resumes_though_one_host_has_anothers_former_address(shell):
    confirmed = run_without(shell, "ABC", 2)
    Hosts(shell, "BDE", "--until", confirmed + 5, *shell.endless, disks="ABC").ends_with(75)


def test_a_host_that_was_away_after_a_stop_does_not_elect_alone(shell):
    first = Hosts(shell, "AB", "--until", 3, shell.script)
    first.ends_with(75)
    shell.run("adopt", "--dir", "B")
    Hosts(shell, "B", "--until", 9, shell.script).ends_with(75)
    newest = entries_in(shell.folder / "B")
    hosts = [address.partition(":")[0] for address in first.target.addresses[:2]]
    launch = "launch", "--hosts", ",".join(hosts), "--until", 12, "--host"
    early = shell.start(*launch, hosts[0], "--dir", "A", shell.script)

    def waits_for_the_other():
        try:
            first.target.status(2)
        except NoLeader as error:
            return "0 of those in reach can vote" in str(error)
        pytest.fail("it has elected a leader")

    shell.until(waits_for_the_other)
    shell.run(*launch, hosts[1], "--dir", "B", shell.script, code=75)
    early.ends_with(75)
    assert entries_in(shell.folder / "A")[: len(newest)] == newest


def test_run_takes_over_a_hosts_folder_only_once_that_is_adopted(shell):
    Hosts(shell, "ABC", "--until", 3, shell.script).ends_with(75)
    shutil.copytree(shell.folder / "C/coordinator-2", earlier := shell.folder / "earlier")
    Hosts(shell, "ABC", "--until", 9, shell.script).ends_with(75)
    shutil.rmtree(shell.folder / "C/coordinator-2")
    earlier.rename(shell.folder / "C/coordinator-2")  # As if it had been paused throughout.
    assert "may lack commits" in shell.run("run", "--dir", "C", shell.script, code=2).err
    assert "may lack commits" in Hosts(shell, "C", shell.script).ends_with(2)
    whole = max("AB", key=lambda name: len(ledgers(shell, name)[0]))
    assert "may lack commits" in shell.run("run", "--dir", whole, shell.script, code=2).err
    shell.run("adopt", "--dir", whole)
    assert f"total {shell.total}," in shell.run("run", "--dir", whole, shell.script).out


def test_run_refuses_one_hosts_folder_of_a_killed_job(shell):
    run_without(shell, "ABC", 2)
    assert (
        "may lack commits"
        in shell.run("run", "--dir", "C", "--until", 5, *shell.endless, code=2).err
    )


def test_a_full_disk_leaves_no_older_mark_on_a_ledger(tmp_path, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    home = RunFolder(tmp_path)
    handover.note_company(home, [0], ["a:1", "former:2", "hosts:3"])
    monkeypatch.setattr("samestep.storage.company.write_durably", full)
    handover.note_company(home, [0], ["a:1", "b:2", "c:3"])
    assert (tmp_path / "coordinator-0/samestep.coordinators").read_text() == "a:1,b:2,c:3"


EXPORTS = """
import os, time, samestep
with samestep.join(samestep.Manifest.from_counts([12]), seed=1, global_batch=6, state={}) as job:
    for _ in job.map_reduce(lambda part: {"x": len(part.ids)}):
        pass
    open("exporting", "w").close()
    while not os.path.exists("open"):
        time.sleep(0.05)
"""


def test_a_seat_is_handed_over_during_the_export(shell):
    (shell.folder / "job.py").write_text(EXPORTS)
    job = Hosts(shell, "ABCD", *SHARED, "--spares", 3, "--machine-timeout", 600, "job.py")
    shell.until((shell.folder / "exporting").exists)
    status = shell.status_when(lambda now: len(now.agents) == 4, job.target)
    idle = min(int(each.home.rpartition("-")[2]) for each in status.agents if each.spare)
    (leaver := job.commands.pop(idle)).signal(signal.SIGTERM)
    leaver.ends_with(75)
    assert job.target.addresses[idle] not in [
        x.address for x in job.target.status(120).coordinators
    ]
    (shell.folder / "open").touch()
    job.ends_with(0)
