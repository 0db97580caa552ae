"""A start that cannot be shown to hold every commit is refused, until the user adopts a ledger."""

import re
import shlex
import shutil

import pytest

from tests.launcher.hosts import Hosts, kill_all, steps_in

pytestmark = pytest.mark.slow


def run(shell, folder, *options, code=75):
    return shell.run("run", "--dir", folder, "--coordinators", 1, *options, shell.script, code=code)


def do_as_told(shell, refusal):
    return shell.run(*shlex.split(re.search("`samestep (adopt .*?)`", refusal)[1])).out


def test_a_host_that_was_dropped_after_a_stop_does_not_go_on_alone(shell):
    Hosts(shell, "AB", "--until", 3, shell.script).ends_with(75)
    Hosts(shell, "A", "--until", 9, shell.script).ends_with(75)
    refusal = Hosts(shell, "B", "--until", 6, shell.script).ends_with(2)
    assert f"from the 3 steps in {shell.folder / 'B'}." in do_as_told(shell, refusal)
    Hosts(shell, "B", "--until", 6, shell.script).ends_with(75)
    assert [steps_in(shell.folder / each) for each in "AB"] == [9, 6]


def test_deleting_the_note_adopts_nothing(shell):
    Hosts(shell, "AB", "--until", 3, shell.script).ends_with(75)
    (shell.folder / "B/run.json").unlink()
    assert "samestep adopt" in shell.run("run", "--dir", "B", shell.script, code=2).err
    assert "samestep adopt" in Hosts(shell, "B", shell.script).ends_with(2)


def test_an_adoption_serves_one_start(shell):
    Hosts(shell, "AB", "--until", 3, shell.script).ends_with(75)
    shell.run("adopt", "--dir", "B")
    Hosts(shell, "AB", "--until", 3, shell.script).ends_with(75)
    assert "samestep adopt" in Hosts(shell, "B", shell.script).ends_with(2)


def test_a_backup_in_a_former_place_that_gets_a_new_folder_does_not_follow_its_original(shell):
    run(shell, "A/run", "--checkpoint-dir", "A/shared", "--until", 4)
    (shell.folder / "A").rename(shell.folder / "B")
    run(shell, "B/run", "--until", 8)
    shutil.copytree(shell.folder / "B", shell.folder / "A")
    run(shell, "B/run", code=0)
    move = "A/run", "--checkpoint-dir", "new", "--until", 12
    do_as_told(shell, run(shell, *move, code=2).err)
    run(shell, *move)
    assert steps_in(shell.folder / "new") == 12


@pytest.mark.parametrize("given", ["shared", "new"])
def test_a_job_whose_shared_folder_is_gone_may_have_gone_on_there(shell, given):
    run(shell, "my run", "--checkpoint-dir", "shared", "--until", 4)
    run(shell, "elsewhere", "--checkpoint-dir", "shared", "--until", 8)
    (shell.folder / "shared").rename(shell.folder / "unmounted")
    do_as_told(shell, run(shell, "my run", "--checkpoint-dir", given, code=2).err)
    assert f"total {shell.total}," in run(shell, "my run", "--checkpoint-dir", given, code=0).out


def test_a_job_that_is_killed_before_its_folder_has_a_history_goes_on_by_its_token(shell):
    line = "run", "--dir", "run", "--coordinators", 1, "--checkpoint-dir", "shared", shell.script
    job = shell.start(*line, "--gate", "open")
    shell.status_when(lambda now: now.committed_steps == 10)
    assert "already running" in shell.run("adopt", "--dir", "run", code=2).err
    kill_all(shell, job)
    shutil.rmtree(shell.folder / "shared/history", ignore_errors=True)
    assert f"total {shell.total}," in shell.run(*line).out


def test_a_folder_with_no_ledger_cannot_be_adopted(shell):
    assert "holds no job's ledger" in shell.run("adopt", "--dir", "nothing", code=2).err
    assert not (shell.folder / "nothing").exists()
