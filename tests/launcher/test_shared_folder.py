"""The shared folder is part of the job: it is known, kept up to date, and held by one run."""

import errno
import json
import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from samestep import load_state
from samestep.client import Target
from samestep.core.errors import DataError, UsageError
from samestep.launcher.run_folder import RunFolder
from samestep.storage import claims, tenancy
from samestep.storage.archive import Archive
from samestep.storage.claims import FolderClaim
from samestep.storage.ledger import read_log
from samestep.storage.run_files import Note, RunFiles
from samestep.storage.tenancy import Tenancy
from tests.launcher.hosts import Hosts, entries_in, kill_all, network_of_this_process, steps_in
from tests.launcher.test_hosts_with_faults import with_hook

slow = pytest.mark.slow
SHARED = "--checkpoint-dir", "shared"


def run(name, *options):
    return "run", "--dir", name, *options


def contents(folder):
    files = (path for path in folder.rglob("*") if path.is_file())
    return {path: path.read_bytes() for path in files if path.name != "samestep.lock"}


def held_at_the_gate(shell, *arguments, script=None, env=None):
    """Starts a job, and returns once its ten steps before the gate are in the shared folder."""
    command = shell.start(*arguments, script or shell.script, "--gate", "open", env=env)
    shared = shell.folder / "shared"
    shell.until(lambda: Archive(shared).length() and steps_in(shared) == 10)
    return command


@slow
@pytest.mark.parametrize("ending", ["stopped", "finished"])
def test_no_good_end_is_reported_until_the_folder_has_it(shell, ending):
    options = run("run", *SHARED, *(("--until", 15) if ending == "stopped" else ()))
    job, history = held_at_the_gate(shell, *options), shell.folder / "shared/history"
    history.rename(shell.folder / "away")
    history.touch()  # Checkpoints can still be written.
    (shell.folder / "open").touch()
    assert f"the job has {ending}" in job.ends_with(1).err
    history.unlink()
    (shell.folder / "away").rename(history)
    shell.run(*options, shell.script, code=75 if ending == "stopped" else 0)
    assert shell.run("status", "--dir", "shared", "--json").json["state"] == ending


@slow
def test_a_killed_jobs_commits_are_taken_up_at_its_world_size(shell):
    script = shell.folder / "no_slots.py"
    script.write_text(Path(shell.script).read_text().replace("slots=4, ", ""))
    kill_all(shell, held_at_the_gate(shell, *run("run", *SHARED, "--workers", 2), script=script))
    before = contents(shell.folder / "shared")
    for _ in range(2):
        refused = shell.run(*run("new", *SHARED, "--workers", 3), script, code=2)
        assert "the job had 2 workers, and now has 3" in refused.err
    assert contents(shell.folder / "shared") == before
    shell.run(*run("new", "--workers", 3, "--min-machines", 1), script)
    steps = [shell.run("show", "--dir", x, "--step", 9, "--json").json for x in ("run", "new")]
    assert steps[0]["digest"] == steps[1]["digest"]


@slow
def test_the_folder_knows_of_a_resume_before_its_first_commit(shell):
    script, end = shell.folder / "looks.py", "        if args.steps >"
    look = """        if step.number == 5:
            print("halt:", RunFiles(Path("shared")).history().halt)
"""
    text = Path(shell.script).read_text().replace(end, look + end)
    script.write_text(f"from samestep.storage.run_files import RunFiles\n{text}")
    shell.run(*run("run", *SHARED, "--until", 5), script, code=75)
    assert "halt: None" in shell.run(*run("run"), script).out


FULL_HISTORY = """
import errno, sys
def audit(event, arguments):
    if event == "os.rename" and "shared/history/" in str(arguments[1]):
        raise OSError(errno.ENOSPC, "No space left on device")
sys.addaudithook(audit)
"""


def resume_on_a_full_disk(shell, script):
    shell.run(*run("run", *SHARED, "--workers", 2, "--until", 5), script, code=75)
    (shell.folder / "full").mkdir()
    (shell.folder / "full/sitecustomize.py").write_text(FULL_HISTORY)
    full = {"PYTHONPATH": str(shell.folder / "full")}
    return shell.start(*run("run", "--workers", 2), script, "--gate", "open", env=full)


@slow
def test_without_slots_a_resume_commits_nothing_that_the_folder_would_deny(shell):
    script = shell.folder / "no_slots.py"
    script.write_text(Path(shell.script).read_text().replace("slots=4, ", ""))
    (shell.folder / "open").touch()
    assert "No space left on device" in resume_on_a_full_disk(shell, script).ends_with(1).err
    assert shell.committed_steps() == 5
    shell.run(*run("run", "--workers", 2), script)
    assert steps_in(shell.folder / "shared") == 20


@slow
def test_with_slots_a_resume_goes_on_while_the_folder_is_full(shell):
    job = resume_on_a_full_disk(shell, shell.script)
    shell.status_when(lambda now: now.committed_steps == 10)
    assert steps_in(shell.folder / "shared") == 5
    kill_all(shell, job)


@slow
def test_a_damaged_history_is_refused_by_name(shell):
    shell.run(*run("run", *SHARED, "--until", 5), shell.script, code=75)
    file = min((shell.folder / "shared/history").iterdir())
    file.write_bytes(file.read_bytes()[:-1] + b"!")
    assert f"{file} is damaged" in shell.run(*run("new", *SHARED), shell.script, code=2).err


@slow
def test_a_host_that_was_never_given_the_folder_learns_it_from_the_ledger(shell):
    Hosts(shell, "ABC", *SHARED, "--until", 5, shell.script).ends_with(75)
    for note in shell.folder.glob("?/run.json"):
        note.unlink()
    Hosts(shell, "DBCE", "--until", 12, shell.script).ends_with(75)
    assert steps_in(shell.folder / "shared") == 12
    assert not list(shell.folder.glob("?/agent-*/checkpoints/*"))
    assert RunFiles(shell.folder / "E").shared() == shell.folder / "shared"


@slow
def test_a_host_that_remembers_an_earlier_folder_uses_the_present_one(shell):
    shell.run(*run("run", *SHARED, "--until", 5), shell.script, code=75)
    note = (shell.folder / "run/run.json").read_bytes()
    shutil.copytree(shell.folder / "shared", shell.folder / "later")
    shell.run(*run("run", "--checkpoint-dir", "later", "--until", 10), shell.script, code=75)
    (shell.folder / "run/run.json").write_bytes(note)
    shell.run(*run("run"), shell.script)
    assert [steps_in(shell.folder / name) for name in ("shared", "later")] == [5, 20]
    assert load_state(shell.folder / "later")["total"] == shell.total


@slow
def test_a_folder_knows_the_shared_one_before_it_has_any_of_its_history(shell):
    shell.run(*run("run", *SHARED, "--until", 5), shell.script, code=75)
    (file,) = (shell.folder / "shared/history").glob("entries-000000000-*")
    content = file.read_bytes()
    file.unlink()
    os.mkfifo(file)  # The take-up waits here.
    job = shell.start(*run("new", *SHARED), shell.script)
    shell.until(lambda: read_log(shell.folder / "new/coordinator-0").position.term)
    kill_all(shell, job)
    file.unlink()
    file.write_bytes(content)
    shell.run(*run("new"), shell.script)
    assert steps_in(shell.folder / "shared") == 20


@slow
def test_a_folder_that_was_in_use_is_not_remembered(shell):
    first = held_at_the_gate(shell, *run("run", *SHARED))
    assert "is in use" in shell.run(*run("other", *SHARED), shell.script, code=2).err
    assert RunFiles(shell.folder / "other").shared() is None
    (shell.folder / "open").touch()
    first.ends_with(0)


@slow
@pytest.mark.parametrize("mistake", [("--seed", 8), ("--crash",)])
def test_a_run_that_gets_nowhere_writes_nothing(shell, mistake):
    kill_all(shell, held_at_the_gate(shell, *run("run", *SHARED)))
    before = contents(shell.folder / "shared")
    for _ in range(2):
        assert shell.start(*run("other", *SHARED), shell.script, *mistake).process.wait() in (1, 2)
    assert contents(shell.folder / "shared") == before
    shell.run(*run("run"), shell.script)


@slow
@pytest.mark.parametrize("copied", ["project", "project/run"])
def test_a_copy_of_a_run_leaves_the_originals_folder_alone(shell, copied):
    shell.run(*run("project/run", "--checkpoint-dir", "project/shared"), shell.script)
    shutil.copytree(shell.folder / copied, shell.folder / copied.replace("project", "copy"))
    before, longer = contents(shell.folder / "project"), (shell.script, "--steps", 30)
    if copied == "project":
        shell.run(*run("copy/run"), *longer)
        assert steps_in(shell.folder / "copy/shared") == 30
    else:
        assert "is a copy of" in shell.run(*run("copy/run"), *longer, code=2).err
    assert contents(shell.folder / "project") == before
    (shell.folder / "project/run").rename(shell.folder / "moved")
    shell.run(*run("moved"), *longer)
    assert steps_in(shell.folder / "project/shared") == 30


@slow
def test_a_run_whose_history_went_on_elsewhere_halts(shell):
    first = held_at_the_gate(shell, *run("run", *SHARED))
    (shell.folder / "shared/samestep.lock").unlink()  # As if locks did not reach across machines.
    shell.run(*run("second", *SHARED, "--keep-every", 5), shell.script)
    history = contents(shell.folder / "shared/history")
    (shell.folder / "open").touch()
    assert "have diverged" in first.ends_with(2).err
    assert contents(shell.folder / "shared/history") == history


NOTES_LISTINGS = """
import os, sys
def audit(event, arguments):
    if event in ("os.listdir", "os.scandir") and str(arguments[0]).endswith("/shared"):
        os.close(os.open("listed", os.O_CREAT))
sys.addaudithook(audit)
if "agent" in sys.orig_argv:  # It keeps listing, as one does that lacks the newest checkpoint.
    from samestep.agent.disk import BackgroundDisk
    BackgroundDisk.note_newest = lambda *_: None
"""


@slow
def test_a_run_that_was_overtaken_deletes_none_of_its_successors_checkpoints(shell):
    (shell.folder / "hook").mkdir()
    (shell.folder / "hook/sitecustomize.py").write_text(NOTES_LISTINGS)
    env, listed = {"PYTHONPATH": str(shell.folder / "hook")}, shell.folder / "listed"
    first = held_at_the_gate(shell, *run("run", *SHARED), env=env)
    (shell.folder / "shared/samestep.lock").unlink()
    shell.run(*run("second", *SHARED, "--keep-every", 2, "--until", 6), shell.script, code=75)
    for _ in range(2):  # The leader has then answered a listing that has the new files.
        listed.unlink()
        shell.until(listed.exists)
    (shell.folder / "open").touch()
    assert "have diverged" in first.ends_with(2).err
    assert all(load_state(shell.folder / "shared", step) for step in (2, 4, 6))


@slow
@pytest.mark.parametrize("harm", [lambda x: x.unlink(True), lambda x: x.write_bytes(b"rot")])
def test_a_history_that_is_harmed_during_a_run_is_whole_at_its_end(shell, harm):
    gates = "step.number == 9 and args.gate and not args.gate.exists()"
    script = shell.folder / "two_gates.py"
    more = f"({gates}) or (step.number == 12 and not os.path.exists('go'))"
    script.write_text(Path(shell.script).read_text().replace(gates, more))
    job = held_at_the_gate(shell, *run("run", *SHARED), script=script)
    (shell.folder / "open").touch()  # By its next save, the leader has read the history back.
    shell.until(lambda: steps_in(shell.folder / "shared") == 13)
    harm(min((shell.folder / "shared/history").glob("*.v1")))
    (shell.folder / "go").touch()
    job.ends_with(0)
    assert steps_in(shell.folder / "shared") == 20


@slow
def test_the_folder_knows_of_another_world_size_before_its_first_commit(shell):
    script, end = shell.folder / "looks.py", "        if args.steps >"
    look = """        if step.world_size == 1:
            print("size:", RunFiles(Path("shared")).history().view.world_size)
            break
"""
    text = Path(shell.script).read_text().replace(end, look + end).replace("slots=4, ", "")
    script.write_text(f"from samestep.storage.run_files import RunFiles\n{text}")
    job = shell.start(*run("run", *SHARED, "--machines", 2), script, *shell.endless[1:])
    shell.status_when(lambda now: now.committed_steps > 3)
    resize = shell.start("resize", "--dir", "run", "--machines", 1)
    assert "size: 1" in job.ends_with(0).out
    shell.until(lambda: resize.process.poll() is not None)


@slow
def test_a_folder_that_the_job_has_left_never_gives_an_older_model(shell):
    shell.run(*run("refused", *SHARED, "--until", 5), shell.script, code=75)
    shell.run(*run("refused"), shell.script, "--seed", 8, code=2)
    shutil.copytree(shell.folder / "shared", shell.folder / "earlier")
    shell.run(*run("ahead", *SHARED, "--until", 8), shell.script, code=75)
    shutil.rmtree(shell.folder / "shared")
    (shell.folder / "earlier").rename(shell.folder / "shared")
    shell.run(*run("last", *SHARED), shell.script)
    assert load_state(shell.folder / "refused")["total"] == shell.total
    with pytest.raises(UsageError, match="have diverged"):
        load_state(shell.folder / "ahead")


@slow
def test_a_bare_agent_that_was_not_given_the_folder_saves_there(shell):
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    address = shell.address()
    common = "--coordinators", address
    coordinator = shell.start("coordinator", "--listen", address, *common, "--dir", "c", *SHARED)
    shell.run("agent", *common, "--dir", "agent", shell.script)
    kill_all(shell, coordinator)
    assert load_state(shell.folder / "shared")["total"] == shell.total


@slow
def test_a_lock_that_could_not_be_taken_at_the_start_is_taken_later(shell):
    lock = shell.folder / "shared/samestep.lock"
    lock.mkdir(parents=True)
    first = shell.start(*run("run", *SHARED), *shell.endless, "--gate", "open")
    shell.status_when(lambda now: now.committed_steps == 10)
    assert not Archive(lock.parent).length()
    lock.rmdir()
    shell.until(Archive(lock.parent).length)
    assert "is in use" in shell.run(*run("second", *SHARED), shell.script, code=2).err
    first.signal(signal.SIGTERM)
    (shell.folder / "open").touch()
    first.ends_with(75)


@pytest.fixture(params=[errno.ENOSYS, 524])
def no_locks(monkeypatch, request):
    def unsupported(*_):
        raise OSError(request.param, os.strerror(request.param))

    monkeypatch.setattr(tenancy.fcntl, "lockf", unsupported)
    monkeypatch.setattr(tenancy, "RENEW_S", 0.02)


def test_without_locks_a_lease_keeps_a_second_start_out(tmp_path, no_locks, monkeypatch):
    first, second = Tenancy(tmp_path, ["a:1"]), Tenancy(tmp_path, ["b:1"])
    first.hold()
    with ThreadPoolExecutor() as pool:
        attempt = pool.submit(second.hold)
        while not attempt.done():
            first.hold()
            time.sleep(0.01)
    with pytest.raises(UsageError, match="whose coordinators are a:1"):
        attempt.result()
    monkeypatch.setattr(tenancy, "_LEASE_S", 0.05)
    second.hold()  # The first is dead.
    first.release()
    assert (tmp_path / "samestep.lease").read_text().startswith("b:1")
    second.release()
    assert not (tmp_path / "samestep.lease").exists()


@pytest.mark.parametrize("has_locks", [True, False])
def test_namesakes_share_a_folder_only_if_they_know_its_run(tmp_path, monkeypatch, has_locks):
    monkeypatch.setattr(tenancy, "RENEW_S", 0.02)
    if not has_locks:
        monkeypatch.setattr(Tenancy, "_lock", lambda *_: False)
    first, fellow, second = (Tenancy(tmp_path, ["a:1"], tokens=x) for x in ([5, 7], [5, 7], [5]))
    first.hold()

    def lock_as_another_process(_file, how):
        if how & tenancy.fcntl.LOCK_EX:
            raise BlockingIOError

    monkeypatch.setattr(tenancy.fcntl, "lockf", lock_as_another_process)
    fellow.hold()
    with ThreadPoolExecutor() as pool:
        attempt = pool.submit(second.hold)
        while not attempt.done():
            first.hold()
            time.sleep(0.01)
    with pytest.raises(UsageError, match="in use by a running job"):
        attempt.result()
    monkeypatch.setattr(tenancy, "_LEASE_S", 0.05)
    second.hold()  # The first is dead.


def test_a_late_renewal_by_a_pools_earlier_set_does_not_keep_the_next_out(tmp_path, monkeypatch):
    monkeypatch.setattr(Tenancy, "_lock", lambda *_: False)
    monkeypatch.setattr(Tenancy, "_has_lapsed", lambda *_: pytest.fail("it is not another job's"))
    for address in "old:1", "new:1":
        Tenancy(tmp_path, [address], of_a_pool=True).hold()
    assert tenancy.tenants(tmp_path) == ["new:1"]


def test_a_full_disk_is_not_taken_for_one_without_locks(tmp_path, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(tenancy.os, "pwrite", full)
    with pytest.raises(DataError, match="No space"):
        Tenancy(tmp_path, ["a:1"]).hold()


def test_a_slow_look_at_a_claim_does_not_replace_it(tmp_path, monkeypatch):
    owner, looks = FolderClaim.owner, threading.Event()

    def slowly(claim):
        found = owner(claim)
        if not looks.is_set():
            looks.set()
            time.sleep(0.1)
            claim.path.write_text("1")  # The other job's claim arrives meanwhile.
        return found

    monkeypatch.setattr(claims, "_PATIENCE_S", 0.05)
    monkeypatch.setattr(FolderClaim, "owner", slowly)
    assert FolderClaim(tmp_path).make(2) == 1


@slow
@pytest.mark.parametrize("move", ["rename", "to another disk", "without its shared folder"])
def test_a_copy_of_a_moved_run_leaves_its_folder_alone(shell, move):
    alone, longer = ("--coordinators", 1), (shell.script, "--steps", 30)
    shell.run(*run("old/run", *alone, "--checkpoint-dir", "old/shared"), shell.script)
    old, new = shell.folder / "old", shell.folder / "new"
    shared = new / "shared"
    if move == "rename":
        old.rename(new)
    elif move == "to another disk":
        shutil.copytree(old, new)
        shutil.rmtree(old)
    else:
        new.mkdir()
        shared, _ = old / "shared", (old / "run").rename(new / "run")
    shutil.copytree(new / "run", new / "trial")
    before = contents(shared)
    assert "a copy of" in shell.run(*run("new/trial"), *longer, code=2).err
    assert contents(shared) == before
    shell.run(*run("new/run"), *longer)
    assert steps_in(shared) == 30


@slow
@pytest.mark.parametrize("failed_start", [False, True])
def test_a_new_folder_is_refused_until_it_has_what_only_the_former_one_has(shell, failed_start):
    alone = "--coordinators", 1
    shell.run(*run("run", *alone, *SHARED, "--until", 5), shell.script, code=75)
    if failed_start:
        shell.run(*run("run"), shell.script, "--seed", 8, code=2)
    options = "--keep-every", 8, "--until", 15
    shell.run(*run("other", *alone, *SHARED, *options), shell.script, code=75)
    newest, before = entries_in(shell.folder / "shared"), contents(shell.folder / "shared")
    move = *run("run", "--checkpoint-dir", "new"), shell.script
    assert f"without it in {shell.folder / 'shared'}" in shell.run(*move, code=2).err
    shutil.copytree(shell.folder / "shared", shell.folder / "new", dirs_exist_ok=True)
    shell.run(*move)
    assert entries_in(shell.folder / "new")[: len(newest)] == newest
    assert load_state(shell.folder / "new", 8) and contents(shell.folder / "shared") == before


@slow
def test_a_copy_with_a_new_folder_does_not_follow_its_original(shell):
    shell.run(*run("run", "--coordinators", 1, *SHARED, "--until", 5), shell.script, code=75)
    shutil.copytree(shell.folder / "run", shell.folder / "copy")
    shell.run(*run("run"), shell.script)
    mistaken = *run("copy", "--checkpoint-dir", "new"), shell.script, "--seed", 8
    for words in "samestep adopt", "seed":
        assert words in shell.run(*mistaken, code=2).err
        shell.run("adopt", "--dir", "copy")
    shell.run(*run("copy", "--until", 10), shell.script, code=75)
    assert steps_in(shell.folder / "new") == 10


@slow
def test_a_copy_that_leaves_its_copied_folder_does_not_follow_its_original(shell):
    own = "--checkpoint-dir", "first/shared"
    shell.run(*run("first/run", "--coordinators", 1, *own, "--until", 5), shell.script, code=75)
    shutil.copytree(shell.folder / "first", shell.folder / "copy")
    shell.run(*run("first/run"), shell.script)
    move = *run("copy/run", "--checkpoint-dir", "new", "--until", 10), shell.script
    assert "samestep adopt" in shell.run(*move, code=2).err
    shell.run("adopt", "--dir", "copy/run")
    shell.run(*move, code=75)
    assert steps_in(shell.folder / "new") == 10


@slow
def test_steps_that_only_lost_machines_had_are_run_again_with_the_same_bits(shell):
    """A commit needs only the coordinators, so the folder may be a second behind."""
    script, two = shell.folder / "no_slots.py", ("--coordinators", 1, "--workers", 2)
    script.write_text(Path(shell.script).read_text().replace("slots=4, ", ""))
    job = held_at_the_gate(shell, *run("run", *SHARED, *two), script=script)
    kill_all(shell, job)
    shutil.copytree(shell.folder / "shared", shell.folder / "behind")
    lost = shell.run(*run("run", *two), script).out
    again = shell.run(*run("new", "--checkpoint-dir", "behind", *two), script)
    assert "its last seconds may be missing" in again.err
    assert again.out.split()[-1] == lost.split()[-1] and f"total {shell.total}," in again.out


@slow
def test_a_spare_with_another_folder_saves_in_the_jobs(shell):
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    flag = "--coordinators", (address := shell.address())
    target = Target(None, (address,), shell.secret.encode())
    coordinator = shell.start("coordinator", *flag, "--listen", address, "--dir", "c", *SHARED)
    first = held_at_the_gate(shell, "agent", *flag, "--dir", "first", *SHARED)
    other = "--dir", "spare", "--checkpoint-dir", "other"
    spare = shell.start("agent", *flag, *other, shell.script)
    shell.status_when(lambda now: len(now.agents) == 2, target)
    first.signal(signal.SIGKILL)
    spare.ends_with(0)
    assert load_state(shell.folder / "shared")["total"] == shell.total
    assert not (shell.folder / "other").exists()
    kill_all(shell, coordinator, first)


@slow
@pytest.mark.parametrize(("hosts", "code"), [("CD", 2), ("CB", 75)])
def test_only_most_ledgers_show_that_a_killed_job_may_change_its_size(shell, hosts, code):
    script, shared = shell.folder / "no_slots.py", shell.folder / "shared"
    script.write_text(Path(shell.script).read_text().replace("slots=4, ", ""))
    job = Hosts(shell, "ABC", *SHARED, script, "--gate", "open")
    copies = shared, *(shell.folder / f"{x}/coordinator-{at}" for at, x in enumerate("ABC"))
    job.reach(10)
    shell.until(lambda: Archive(shared).length() and all(steps_in(x) == 10 for x in copies))
    job.kill()
    job = Hosts(shell, hosts, *SHARED, "--until", 12, script)
    said = job.commands[0].ends_with(code).err
    job.kill()
    assert ("would now get other bits" in said) == (code == 2)


@slow
def test_a_folder_that_was_given_by_mistake_is_no_former_one(shell):
    shell.run(*run("other", "--coordinators", 1, *SHARED, "--until", 9), shell.script, code=75)
    RunFolder(shell.folder / "run").remember(shell.folder / "shared")  # As before a Ctrl-C.
    options = "--coordinators", 1, "--checkpoint-dir", "new", "--until", 3
    shell.run(*run("run", *options), shell.script, code=75)
    assert steps_in(shell.folder / "new") == 3


@slow
@pytest.mark.parametrize("blind", [0, 1], ids=["coordinator", "agent"])
def test_a_host_whose_share_is_not_mounted_takes_no_part(shell, blind):
    """The path leads through the working folder, which stands in for a mount."""
    options = "--coordinators", 1, "--checkpoint-dir", "/proc/self/cwd/shared"
    first = Hosts(shell, "AB", *options, "--until", 5, shell.script)
    first.ends_with(75)
    (unmounted := shell.folder / "unmounted").mkdir()
    hosts = [address.partition(":")[0] for address in first.target.addresses[:2]]
    common = "launch", "--hosts", ",".join(hosts), "--secret-file", shell.folder / "secret"
    shell.environment |= with_hook(shell, IMPATIENT)
    folders = [shell.folder, unmounted] if blind else [unmounted, shell.folder]
    launches = [
        shell.start(
            *common, "--host", host, "--dir", shell.folder / name, *options, shell.script, cwd=mount
        )
        for host, name, mount in zip(hosts, "AB", folders, strict=True)
    ]
    assert "Mount it" in launches[blind].ends_with(2).err
    kill_all(shell, *launches)
    assert not list(unmounted.iterdir())


@slow
def test_a_refused_resume_leaves_the_job_in_its_folder(shell):
    shell.run(*run("run", "--coordinators", 1, *SHARED, "--until", 5), shell.script, code=75)
    shell.run(*run("run", "--checkpoint-dir", "trial"), shell.script, "--seed", 8, code=2)
    assert RunFiles(shell.folder / "run").shared() == shell.folder / "shared"
    shell.run(*run("run"), shell.script)
    assert steps_in(shell.folder / "shared") == 20


@slow
def test_a_copy_of_an_earlier_releases_launch_leaves_the_originals_folder_alone(shell):
    options = "--coordinators", 1, shell.script
    Hosts(shell, "A", "--checkpoint-dir", "old/shared", *options, disks=["old/run"]).ends_with(0)
    note = shell.folder / "old/run/run.json"
    kept = "coordinators", "secret_file", "launched", "checkpoint_dir"  # All that 0.3.0 noted.
    note.write_text(json.dumps({key: json.loads(note.read_text())[key] for key in kept}))
    shutil.copytree(shell.folder / "old", shell.folder / "copy")
    before = contents(shell.folder / "old")
    Hosts(shell, "A", *options, "--steps", 30, disks=["copy/run"]).ends_with(0)
    assert contents(shell.folder / "old") == before
    assert steps_in(shell.folder / "copy/shared") == 30


@slow
def test_a_copy_whose_first_start_was_refused_keeps_out_of_the_originals_folder(shell):
    shell.run(*run("run", "--coordinators", 1, *SHARED, "--until", 5), shell.script, code=75)
    shutil.copytree(shell.folder / "run", shell.folder / "trial")
    shutil.copytree(shell.folder / "shared", shell.folder / "copied")
    (shell.folder / "run").rename(shell.folder / "renamed")
    before, own = contents(shell.folder / "shared"), ("--checkpoint-dir", "copied")
    shell.run(*run("trial", *own), shell.script, "--seed", 8, code=2)
    assert "may be a copy" in shell.run(*run("trial"), shell.script, code=2).err
    shell.run(*run("trial", *own), shell.script)
    shell.run(*run("trial"), shell.script, "--steps", 30)
    assert contents(shell.folder / "shared") == before
    assert steps_in(shell.folder / "copied") == 30


def test_a_copy_that_was_started_and_never_had_a_leader_may_still_be_a_copy(tmp_path):
    original = RunFolder(tmp_path / "run")
    original.remember(tmp_path / "shared")
    original.publish(Note(["127.0.0.1:1"]))
    shutil.copytree(tmp_path / "run", tmp_path / "trial")
    (tmp_path / "run").rename(tmp_path / "renamed")
    (copy := RunFolder(tmp_path / "trial")).publish(Note(["127.0.0.1:2"]))
    with pytest.raises(UsageError, match="may be a copy"):
        copy.choose_shared(None)


@slow
@pytest.mark.parametrize("shared", ["shared", "run/shared"])
def test_a_backup_in_a_former_place_does_not_follow_its_original(shell, shared):
    options = "--coordinators", 1, "--checkpoint-dir", f"A/{shared}", "--until", 4
    shell.run(*run("A/run", *options), shell.script, code=75)
    (shell.folder / "A").rename(shell.folder / "B")
    shell.run(*run("B/run", "--until", 8), shell.script, code=75)
    shutil.copytree(shell.folder / "B", shell.folder / "A")
    shell.run(*run("B/run"), shell.script)
    shell.run(*run("A/run", "--until", 12), shell.script, code=75)
    assert steps_in(shell.folder / "A" / shared) == 12


IMPATIENT = """
import sys
if "agent" in sys.orig_argv:
    from samestep.agent import read_back
    read_back._CACHED_S = 1.0
"""


def launch_without_the_leaders_share(shell):
    """The path leads through the working folder, which stands in for a mount."""
    (unmounted := shell.folder / "unmounted").mkdir()
    hosts = [f"{network_of_this_process()}.{each}" for each in (1, 2)]
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    options = "--coordinators", 1, "--checkpoint-dir", "/proc/self/cwd/shared", "--until", 5

    def launch(place, mount, env=None):
        own = "--host", hosts[place], "--dir", shell.folder / "AB"[place]
        common = "launch", "--hosts", ",".join(hosts), *own, *options, shell.script
        return shell.start(*common, cwd=mount, env=env)

    return launch(0, unmounted), launch(1, shell.folder, with_hook(shell, IMPATIENT)), launch


@slow
def test_a_new_job_commits_nothing_if_the_leaders_share_is_not_mounted(shell):
    blind, other, launch = launch_without_the_leaders_share(shell)
    for each in blind, other:
        assert "Mount it on every host" in each.ends_with(2).err
    assert steps_in(shell.folder / "A") == 0 and not contents(shell.folder / "unmounted")
    for each in [launch(place, shell.folder) for place in (0, 1)]:
        each.ends_with(75)
    assert steps_in(shell.folder / "shared") == 5


@slow
def test_stop_on_a_host_that_sits_out_a_resume_does_not_say_that_the_job_has_stopped(shell):
    Hosts(shell, "ABC", *SHARED, "--until", 5, shell.script).ends_with(75)
    job = Hosts(shell, "ABC", "--spares", 1, shell.script, "--gate", "open", without="C")
    job.reach(10)
    assert "give --coordinators" in shell.run("stop", "--dir", "C", code=2).err
    (shell.folder / "open").touch()
    job.ends_with(0)
    shell.run("stop", "--dir", "C")


@slow
def test_a_share_that_is_unmounted_under_the_leader_is_not_written_again(shell):
    job, shared = held_at_the_gate(shell, *run("run", *SHARED)), shell.folder / "shared"
    shared.rename(shell.folder / "away")
    (shell.folder / "open").touch()
    assert "It may not be mounted" in job.ends_with(1).err
    assert not Archive(shared).length()


@slow
def test_the_shared_folder_of_a_job_that_is_resuming_does_not_read_as_stopped(shell):
    line = run("run", "--coordinators", 1, *SHARED, "--deadline", 600)
    shell.run(*line, "--until", 5, shell.script, code=75)
    held = "import os, time\nopen('began', 'w')\nwhile not os.path.exists('go'): time.sleep(0.02)\n"
    (shell.folder / "held.py").write_text(held + Path(shell.script).read_text())
    job, target = shell.start(*line, "held.py"), Target.of_run(shell.folder / "shared")
    shell.until((shell.folder / "began").exists)
    during = target.status()
    (shell.folder / "go").touch()
    job.ends_with(0)
    assert (during.state, during.run, target.status().state) == ("running", 2, "finished")
    assert not list(shell.folder.glob("shared/samestep.run-*"))
