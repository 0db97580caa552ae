"""Two different histories never pass for one, whichever hosts bring them together."""

import os
import shutil
import signal
from contextlib import closing, suppress

import pytest

from samestep import load_state
from samestep.client import Target
from samestep.core import entries
from samestep.core.errors import DataError, UsageError
from samestep.launcher.outdated import retire_outdated_ledgers
from samestep.launcher.renumber import note_new_name, renumber
from samestep.protocol.consensus import Block, Outline, Write
from samestep.storage.archive import Archive
from samestep.storage.last_commit import LastCommit
from samestep.storage.ledger import Ledger
from samestep.storage.run_files import RunFiles
from tests.launcher.hosts import Hosts, entries_in, kill_all, network_of_this_process, steps_in

pytestmark = pytest.mark.slow
SHARED = "--checkpoint-dir", "shared"


def ledgers(shell, letters):
    return [entries_in(each) for x in letters for each in shell.folder.glob(f"{x}/coordinator-*")]


def test_a_host_from_before_a_move_catches_up(shell):
    Hosts(shell, "ABC", *SHARED, "--until", 6, *shell.endless).ends_with(75)
    with closing(Ledger(shell.folder / "A/coordinator-0", coordinators=3)) as ledger:
        was = ledger.outline  # As after many more elections than the next hosts will hold.
        ledger.write([Write(99, Outline((*was.openings, (99, was.length)), was.length), True)])
    moved = Hosts(shell, "DEF", *SHARED, *shell.endless)
    confirmed = moved.reach(60).committed_steps
    moved.kill()
    newest = max(ledgers(shell, "EF"), key=len)[:-1]
    Hosts(shell, "AEF", *SHARED, "--until", confirmed + 40, *shell.endless).ends_with(75)
    assert all(each[: len(newest)] == newest for each in ledgers(shell, "AEF"))


def test_a_host_that_went_further_than_the_shared_history_is_refused(shell):
    Hosts(shell, "ABC", *SHARED, "--until", 5, *shell.endless).ends_with(75)
    shutil.copytree(shell.folder / "shared", shell.folder / "earlier")
    Hosts(shell, "ABC", *SHARED, "--until", 30, *shell.endless).ends_with(75)
    earlier = "--checkpoint-dir", "earlier"
    Hosts(shell, "DEF", *earlier, "--until", 15, *shell.endless).ends_with(75)
    before = ledgers(shell, "AEF")
    assert "have diverged" in Hosts(shell, "AEF", *earlier, *shell.endless).ends_with(2)
    assert ledgers(shell, "AEF") == before
    shutil.rmtree(shell.folder / "A")
    Hosts(shell, "AEF", *earlier, "--until", 20, *shell.endless).ends_with(75)
    shell.run("verify", "--dir", "A")


def test_a_host_on_which_a_start_failed_can_run_the_job_again(shell):
    Hosts(shell, "AB", *SHARED, "--until", 5, shell.script).ends_with(75)
    Hosts(shell, "AB", *SHARED, shell.script, "--seed", 8).ends_with(2)
    Hosts(shell, "CD", *SHARED, "--until", 10, shell.script).ends_with(75)
    newest = entries_in(shell.folder / "shared")
    Hosts(shell, "AD", shell.script).ends_with(0)
    assert all(each[: len(newest)] == newest for each in ledgers(shell, "AD"))


def test_a_lost_leaders_last_entry_does_not_keep_it_from_the_shared_history(shell):
    alone = "--coordinators", 1, *SHARED
    shell.run("run", "--dir", "old", *alone, "--until", 5, shell.script, code=75)
    shell.run("run", "--dir", "new", *alone, "--until", 10, shell.script, code=75)
    with closing(Ledger(shell.folder / "old/coordinator-0", coordinators=1)) as ledger:
        was = ledger.outline
        block = Block(was.term, was.length, [entries.encode(entries.Resize(2, 1))])
        ledger.write([Write(ledger.promised, Outline(was.openings, block.stop), True, block)])
    assert f"total {shell.total}," in shell.run("run", "--dir", "old", shell.script).out
    shell.run("verify", "--dir", "old")


def test_a_lost_leaders_last_entry_does_not_cost_it_its_vote(shell):
    shell.run("run", "--dir", "run", *SHARED, "--until", 10, shell.script, code=75)
    shared, folder = entries_in(shell.folder / "shared"), shell.folder / "lost/coordinator-0"
    own = [*shared[: len(shared) // 2], entries.encode(entries.Resize(2, 1))]
    folder.mkdir(parents=True)
    with closing(Ledger(folder, coordinators=3)) as ledger:
        ledger.write([Write(1, Outline(((1, 0),), len(own)), True, Block(1, 0, own))])
    retire_outdated_ledgers(RunFiles(folder.parent), shell.folder / "shared")
    assert entries_in(folder) == own


def test_a_lost_leaders_last_entry_does_not_keep_it_from_other_coordinators(shell):
    job = Hosts(shell, "ABC", "--spares", 1, *SHARED, shell.script, "--gate", "open")
    job.reach(10)
    copies = [shell.folder / f"{x}/coordinator-{at}" for at, x in enumerate("ABC")]
    shell.until(lambda: all(steps_in(each) == 10 for each in copies))
    job.kill()
    Hosts(shell, "ABC", "--spares", 1, shell.script, without="A").ends_with(0)
    with closing(Ledger(shell.folder / "A/coordinator-0", coordinators=3)) as ledger:
        was = ledger.outline
        block = Block(was.term, was.length, [entries.encode(entries.Resize(2, 1))])
        ledger.write([Write(ledger.promised, Outline(was.openings, block.stop), True, block)])
    Hosts(shell, "ADE", *SHARED, shell.script, "--steps", 30).ends_with(0)
    assert steps_in(shell.folder / "shared") == 30


def test_a_host_that_died_in_the_job_gives_a_state_only_by_its_step(shell):
    job = Hosts(shell, "ABC", "--keep-every", 4, shell.script, "--gate", "open")
    job.reach(10)

    def has_saved():  # The ledger may name a checkpoint before this host has its copy.
        with suppress(DataError):
            is_named = 4 in RunFiles(shell.folder / "A").history().checkpoints
            return is_named and load_state(shell.folder / "A", 4) and load_state(shell.folder / "A")

    shell.until(has_saved)
    job.kill()
    for folder in shell.folder / "A", shutil.copytree(shell.folder / "A", shell.folder / "copy"):
        with pytest.raises(UsageError, match="may have gone on"):
            load_state(folder)
        assert load_state(folder, 4)


def test_a_launch_after_run_takes_the_best_of_that_runs_ledgers(shell):
    Hosts(shell, "ABC", "--until", 5, shell.script).ends_with(75)
    shell.run("adopt", "--dir", "A")
    shell.run("run", "--dir", "A", "--until", 8, shell.script, code=75)
    shutil.copytree(lagging := shell.folder / "A/coordinator-0", shell.folder / "earlier")
    shell.run("run", "--dir", "A", "--until", 15, shell.script, code=75)
    shutil.rmtree(lagging)
    (shell.folder / "earlier").rename(lagging)
    confirmed = entries_in(shell.folder / "A")[:-1]
    Hosts(shell, "ABC", shell.script).ends_with(0)
    assert max(ledgers(shell, "BC"), key=len)[: len(confirmed)] == confirmed


def test_a_fork_holds_no_election_with_its_parent(shell):
    for until in 3, 6:
        Hosts(shell, "ABC", *SHARED, "--until", until, *shell.endless).ends_with(75)
    shell.run("fork", "shared", "--at", 6, "--dir", "fork")
    fork = "--checkpoint-dir", "fork"
    Hosts(shell, "DEF", *fork, "--until", 15, *shell.endless).ends_with(75)
    before = ledgers(shell, "AEF")
    assert "different jobs" in Hosts(shell, "AEF", *fork, *shell.endless).ends_with(2)
    assert ledgers(shell, "AEF") == before


def run_without(shell, letters, number):
    """Pauses one coordinator, goes on, and is killed. Returns how many steps were confirmed."""
    job = Hosts(shell, letters, *shell.endless)
    job.reach(job.reach(0).committed_steps + 3)
    status = shell.status_when(lambda now: now.coordinators[number].pid, job.target)
    os.kill(status.coordinators[number].pid, signal.SIGSTOP)
    confirmed = job.reach(status.committed_steps + 40).committed_steps
    job.kill()
    return confirmed


def test_a_host_that_gives_up_ledgers_keeps_its_best(shell):
    confirmed = run_without(shell, "A", 0)
    best = max(ledgers(shell, "A"), key=len)[:-1]
    Hosts(shell, "ABC", "--until", confirmed + 20, *shell.endless).ends_with(75)
    assert entries_in(shell.folder / "B")[: len(best)] == best
    shell.run("adopt", "--dir", "A")
    Hosts(shell, "A", "--until", confirmed + 30, *shell.endless).ends_with(75)
    assert steps_in(shell.folder / "A") == confirmed + 30


def test_hosts_with_new_addresses_in_another_order_keep_their_ledgers(shell):
    confirmed = run_without(shell, "ABC", 2)
    best = max(ledgers(shell, "AB"), key=len)[:-1]
    Hosts(shell, "BAC", "--until", confirmed + 20, *shell.endless, moved=100).ends_with(75)
    assert all(each[: len(best)] == best for each in ledgers(shell, "ABC"))
    assert len(list(shell.folder.glob("[ABC]/agent-*"))) == 3


@pytest.mark.parametrize("disks", ["BAC", "BCA"])
def test_hosts_that_have_each_others_addresses_keep_their_ledgers(shell, disks):
    confirmed = run_without(shell, "ABC", 2)
    best = max(ledgers(shell, "AB"), key=len)[:-1]
    Hosts(shell, "ABC", "--until", confirmed + 20, *shell.endless, disks=disks).ends_with(75)
    assert all(each[: len(best)] == best for each in ledgers(shell, "ABC"))


def test_hosts_that_began_with_a_copy_of_a_run_may_swap_their_addresses(shell):
    shell.run("run", "--dir", "run", "--until", 5, *shell.endless, code=75)
    for letter in "ABC":
        shutil.copytree(shell.folder / "run", shell.folder / letter)
    Hosts(shell, "ABC", "--until", 20, *shell.endless).ends_with(75)
    before = entries_in(shell.folder / "A")[:-1]
    Hosts(shell, "ABC", "--until", 25, *shell.endless, disks="BCA").ends_with(75)
    assert entries_in(shell.folder / "A")[: len(before)] == before


def test_a_first_launch_leaves_a_neighbours_new_folder_alone(tmp_path):
    (tmp_path / "coordinator-0").mkdir()
    note_new_name(RunFiles(tmp_path), ["a", "b", "c"], 1)
    renumber(RunFiles(tmp_path), ["a", "b", "c"], place=1, coordinators=[1])
    assert (tmp_path / "coordinator-0").exists()


def test_the_host_with_most_ledgers_cannot_be_dropped_after_a_kill(shell):
    confirmed = run_without(shell, "AB", 1)
    assert "may lack commits" in Hosts(shell, "B", *shell.endless).ends_with(2)
    Hosts(shell, "BA", "--until", confirmed + 20, *shell.endless).ends_with(75)
    shell.run("adopt", "--dir", "A")
    Hosts(shell, "A", "--until", confirmed + 30, *shell.endless).ends_with(75)


def test_a_refusal_for_an_empty_ledger_leaves_it_empty(shell):
    shell.run("run", "--dir", "run", *SHARED, "--until", 5, shell.script, code=75)
    for folder in shell.folder.glob("run/coordinator-*"):
        shutil.rmtree(folder)
    (shell.folder / "shared").rename(shell.folder / "away")
    assert "is empty" in shell.run("run", "--dir", "run", shell.script, code=2).err
    shutil.rmtree(shell.folder / "shared")
    (shell.folder / "away").rename(shell.folder / "shared")
    assert f"total {shell.total}," in shell.run("run", "--dir", "run", shell.script).out


def test_a_waiting_agent_follows_coordinators_that_took_up_the_history(shell):
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    address = shell.address()
    common = "--coordinators", address, *SHARED

    target = Target(None, (address,), shell.secret.encode())

    def coordinator(folder):
        started = shell.start("coordinator", "--listen", address, *common, "--dir", folder)
        target.resume(timeout_s=120)
        return started

    def agent(folder, *options):
        options = "--dir", folder, "--machines", 2, *options
        return shell.start("agent", *common, *options, shell.script)

    for until in 2, 4, 6:
        old = coordinator("old")
        for each in [agent(name, "--until", until) for name in "ab"]:
            each.ends_with(75)
        kill_all(shell, old)
    old, waiting = coordinator("old"), agent("a")
    shell.status_when(lambda now: now.agents, target)
    old.signal(signal.SIGKILL)
    old.process.wait()
    new = coordinator("new")
    agent("b").ends_with(0)
    waiting.ends_with(0)
    kill_all(shell, new)


def ledger_that_ends_in_a_commit(shell, *options):
    job = Hosts(shell, "ABC", *options, shell.script, "--gate", "open")
    job.reach(10)
    own = shell.folder / "A/coordinator-0"

    def is_settled():
        found = entries_in(own)
        is_last = isinstance(entries.decode(found[-1]), entries.Commit) and steps_in(own) == 10
        return is_last and len(LastCommit(own).settled(found)) > len(found)

    shell.until(is_settled)
    job.kill()
    return own


@pytest.mark.parametrize("lag", [1, 4])
def test_a_spare_whose_last_commit_a_requeue_gave_up_can_take_a_seat(shell, lag):
    before = entries_in(ledger_that_ends_in_a_commit(shell, *SHARED))
    shutil.rmtree((archive := Archive(shell.folder / "shared")).path, ignore_errors=True)
    archive.create(before[:-lag])
    options = *SHARED, "--spares", 1, "--machine-timeout", 60, *shell.endless
    early = Hosts(shell, "DEFA", *options, without="DEF")
    shell.until((shell.folder / "A/agent-3").exists)  # It has looked at the shared history.
    job = Hosts(shell, "DEFA", *options, without="A")
    shell.status_when(lambda now: len(now.agents) == 4 and now.committed_steps > 10, job.target)
    shell.until(lambda: archive.length() > len(before))
    new = f"{network_of_this_process()}.{ord('A')}:29610"
    assert new in job.target.replace_coordinator(job.target.addresses[0], new, 120)
    kill_all(shell, *early.commands, *job.commands)
    (aside,) = (shell.folder / "A/coordinator-0").glob("outdated-*")
    assert entries_in(aside) == before


def test_a_ledger_whose_last_commit_alone_has_diverged_is_not_changed(shell):
    before = entries_in(own := ledger_that_ends_in_a_commit(shell))
    for name in "B/coordinator-1", "C/coordinator-2":  # As if adopted just before that commit.
        shutil.rmtree(shell.folder / name)
        with closing(Ledger(shell.folder / name, coordinators=3)) as ledger:
            other = [*before[:-1], *[entries.encode(entries.TakeUp())] * 2]
            ledger.write([Write(99, Outline(((99, 0),), len(other)), True, Block(99, 0, other))])
    job = Hosts(shell, "ABC", "--until", 10, shell.script)
    shell.until(lambda: any(each.process.poll() is not None for each in job.commands))
    job.kill()
    assert entries_in(own) == before
    assert any("have diverged" in each.err for each in job.commands)
