"""Commands reach a pool through any of its machines, and say when they have not."""

import os
import shutil
import signal

import pytest

from samestep.cli import control
from samestep.client import Target
from samestep.core.messages.agents import StopRequest
from samestep.launcher.run_folder import RunFolder
from samestep.storage import pool_sets
from samestep.storage.run_files import Note
from tests.interface import small_jobs
from tests.launcher.hosts import kill_all, network_of_this_process

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def with_secret(shell):
    shell.environment["SAMESTEP_SECRET"] = shell.secret


def two_of_three(shell):
    """A pool that has not begun. Only its first machine has a seat."""
    network, machines = network_of_this_process(), []
    target = Target(None, (f"{network}.1:29610",), shell.secret.encode())
    options = "--pool", "3-3", "--coordinators", 1, "--checkpoint-dir", "shared", shell.script
    for number in 1, 2:
        own = "--host", f"{network}.{number}", "--dir", f"m{number}"
        machines.append(shell.start("launch", *own, *options))
        shell.status_when(lambda now: len(now.agents) == len(machines), target)
    return machines


def test_a_machine_with_no_seat_stops_a_pool_that_has_not_begun(shell):
    machines = two_of_three(shell)
    assert shell.run("stop", "--dir", "m2", "--json").json["state"] == "stopped"
    for each in machines:
        each.ends_with(75)


def test_a_resume_waits_until_the_folder_has_the_stop_of_such_a_pool(shell, monkeypatch):
    seated, _ = two_of_three(shell)
    os.kill(seated.process.pid, signal.SIGSTOP)  # Its coordinator goes on.
    shell.run("stop", "--dir", "m2")

    def look_and_wake(folder, look=pool_sets.last_halt):
        found = look(folder)
        os.kill(seated.process.pid, signal.SIGCONT)
        return found

    monkeypatch.setattr(pool_sets, "last_halt", look_and_wake)
    control.resume(folder=shell.folder / "shared", timeout=120)
    halt, is_resumed = pool_sets.last_halt(shell.folder / "shared")
    assert halt.code == 75 and is_resumed
    for each in shell.commands[:2]:
        each.ends_with(75)


@pytest.mark.parametrize("is_own_set", [True, False])
def test_a_new_machine_with_a_wrong_secret_says_so(shell, is_own_set):
    machines, network = two_of_three(shell), network_of_this_process()
    own = "--host", f"{network}.3", "--dir", "m3", "--pool", "3-3", "--checkpoint-dir", "shared"
    own += "--coordinators", 1 if is_own_set else f"{network}.1:29610"
    odd = shell.start("launch", *own, shell.script, env={"SAMESTEP_SECRET": shell.secret * 2})
    shell.until(lambda: "different secret" in odd.err)
    kill_all(shell, odd, *machines)


@pytest.mark.parametrize("entries", [0, 7])  # A pool's machine notes none.
def test_a_request_finds_a_launch_over_that_ends_as_it_looks(tmp_path, monkeypatch, entries):
    monkeypatch.delenv("SAMESTEP_SECRET", raising=False)
    home = RunFolder(tmp_path)
    home.publish(Note([f"{network_of_this_process()}.1:29610"], "secret", launched=True))
    monkeypatch.setattr("samestep.client.require_own", lambda *_: home.note_end(entries))
    assert not Target.of_run(tmp_path).request(StopRequest())
    assert not home.note().launched


def test_a_resume_by_the_folder_goes_to_the_coordinators_that_hold_it(shell):
    address = shell.address()
    options = "--coordinators", address, "--checkpoint-dir", shell.folder / "shared"
    coordinator = shell.start("coordinator", "--listen", address, "--dir", "c", *options)
    own = "--pool", "1-1", "--host", "127.0.0.1", "--dir", "m", "--until", 2
    shell.run("launch", *own, *options, shell.script, code=75)
    resume = "resume", "--checkpoint-dir", "shared", "--timeout", 1
    assert "secret" in shell.run(*resume, env={"SAMESTEP_SECRET": ""}, code=2).err
    assert "run 2 is open" in shell.run(*resume).out
    coordinator.signal(signal.SIGTERM)
    coordinator.process.wait()
    shell.run(*resume)


def test_a_pools_dir_that_goes_on_by_itself_fills_a_new_shared_folder(shell):
    small_jobs.write(shell)
    own = "--host", f"{network_of_this_process()}.1", "--dir", "m1", "--coordinators", 1
    pool = "--pool", "1-1", "--checkpoint-dir", "shared", "--until", 4, "train.py"
    shell.run("launch", *own, *pool, code=75)
    small_jobs.run(
        shell, "--checkpoint-dir", "other", "--until", 8, workers=1, folder="m1", code=75
    )
    shutil.rmtree(shell.folder / "shared")
    assert shell.run("status", "--dir", "other", "--json").json["step"] == 8
    ended = small_jobs.run(shell, "--checkpoint-dir", "other", workers=1, folder="empty")
    assert small_jobs.result(ended) == 12
