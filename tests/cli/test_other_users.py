"""Another user of the machine can read a run, and cannot hold it up by taking a lock or a name."""

import ctypes
import fcntl
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from unittest.mock import patch

import pytest

from samestep.core.errors import UsageError
from samestep.core.seats import Seats
from samestep.data.draft import Draft
from samestep.data.page_cache import PageCache
from samestep.launcher import occupancy
from samestep.protocol.consensus import Position
from samestep.storage import ledger, rollback_guard
from samestep.system.lock import lock_folder
from samestep.system.trusted_files import require_own
from tests.launcher.hosts import Hosts, kill_all

OTHER = 61002
RUN = "run", "--coordinators", 1, "--dir", "run"
LOCKS_ALL_IT_CAN = f"""
import fcntl, os, signal
from contextlib import suppress
from pathlib import Path

os.setgroups([]), os.setgid({OTHER}), os.setuid({OTHER})
held = []
for path in [Path("run"), *Path("run").rglob("*"), *Path("shared").rglob("*")]:
    with suppress(OSError):
        held.append(os.open(path, os.O_RDONLY))
        with suppress(OSError):
            fcntl.flock(held[-1], fcntl.LOCK_EX | fcntl.LOCK_NB)
        if path.name.endswith("-shm"):  # It waits for a moment between two writes.
            fcntl.lockf(held[-1], fcntl.LOCK_SH)
        fcntl.lockf(held[-1], fcntl.LOCK_SH | fcntl.LOCK_NB)
print(len(held), flush=True)
signal.pause()
"""
TAKES_A_NAME = f"""
import os, signal, socket, sys

os.setgroups([]), os.setgid({OTHER}), os.setuid({OTHER})
name, how = "\\0" + sys.argv[1], sys.argv[2]
mark, caller = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
mark.bind(name)
if how != "bound":
    mark.listen(0)
if how == "full":
    caller.connect(name)
print(1, flush=True)
signal.pause()
"""


@contextmanager
def stranger(shell, script, *arguments):
    """Another user runs the script, which prints how much it has taken."""
    other = shell.start("-c", script, *arguments, program=[sys.executable])
    try:
        assert int(shell.until(lambda: other.out))
        yield
    finally:
        other.process.kill()
        other.process.wait()


def locked_by_a_reader(shell):
    for folder in shell.folder, shell.folder / "run":
        folder.chmod(0o755)
    return stranger(shell, LOCKS_ALL_IT_CAN)


@pytest.fixture
def _root(tmp_path):
    (probe := tmp_path / "probe").touch()
    try:
        os.chown(probe, OTHER, -1)
    except OSError:
        pytest.skip("it needs a root that can give files away")
    probe.unlink()


as_root = pytest.mark.usefixtures("_root")


@pytest.fixture
def user(_root):
    """Runs samestep as root, but bound by file modes and owners as any other user is."""
    rights = "--bounding-set=-dac_override,-dac_read_search,-fowner,-chown"
    drop = "setpriv", rights, "--inh-caps=-all"
    if not shutil.which(drop[0]) or subprocess.call([*drop, "true"]):
        pytest.skip("it needs a root that can give up its rights")
    return *drop, sys.executable, "-m", "samestep"


def give_away(folder):
    for path in folder, *folder.rglob("*"):
        with suppress(FileNotFoundError):
            os.chown(path, OTHER, OTHER)


@pytest.mark.slow
def test_another_user_can_read_a_finished_run(shell, user):
    shell.run(*RUN, shell.script, umask=0o022)
    give_away(shell.folder / "run")
    for tool in "status", "steps", "verify":
        shell.run(tool, "--dir", "run", program=user)
    assert (shell.folder / "run/secret").stat().st_mode & 0o077 == 0


@pytest.mark.slow
def test_another_user_can_read_a_running_job_and_does_not_take_it_for_ended(shell, user):
    job = shell.start(*RUN, shell.script, "--gate", "never", umask=0o022)
    shell.status_when(lambda now: now.committed_steps == 10)
    give_away(shell.folder / "run")
    assert len(shell.run("steps", "--dir", "run", "--csv", program=user).out.splitlines()) == 11
    refused = shell.run("status", "--dir", "run", program=user, code=2)
    assert "another user" in refused.err and "give --dir a folder" in refused.err
    kill_all(shell, job)


@as_root
@pytest.mark.slow
@pytest.mark.parametrize("running", [True, False])
def test_a_readers_locks_hold_up_neither_a_commit_nor_a_resume(shell, running):
    shell.folder.chmod(0o755)
    options, script = (*RUN, "--checkpoint-dir", "shared"), (shell.script, "--gate", "open")
    if running:
        job = shell.start(*options, *script, umask=0o022)
        shell.status_when(lambda now: now.committed_steps == 10)
    else:
        shell.run(*options, "--until", 5, *script, umask=0o022, code=75)
    reader = shell.start("-c", LOCKS_ALL_IT_CAN, program=[sys.executable])
    assert int(shell.until(lambda: reader.out)) > 5
    (shell.folder / "open").touch()
    job = job if running else shell.start(*options, *script)
    assert f"total {shell.total}," in job.ends_with(0).out
    reader.process.kill()
    reader.process.wait()


@as_root
@pytest.mark.slow
@pytest.mark.parametrize("kind", ["fork", "shared folder", "the user's own"])
def test_a_readers_lock_on_a_folder_that_no_job_has_locked_holds_up_no_start(shell, kind):
    if kind == "the user's own":
        (shell.folder / "run").mkdir()
        (shell.folder / "run/notes.txt").touch()
    else:
        shared = ["--checkpoint-dir", "run"] * (kind != "fork")
        first = "run", "--coordinators", 1, "--dir", "first", *shared, "--until", 5
        shell.run(*first, shell.script, umask=0o022, code=75)
        if kind == "fork":
            shell.run("fork", "first", "--at", 5, "--dir", "run", umask=0o022)
    with locked_by_a_reader(shell):
        assert f"total {shell.total}," in shell.run(*RUN, shell.script).out


@as_root
@pytest.mark.slow
def test_a_readers_lock_does_not_hold_up_a_host_without_a_coordinator(shell):
    options = "--coordinators", 1, "--checkpoint-dir", "shared"
    hosts = Hosts(shell, "ab", *options, "--until", 5, shell.script, disks=["a", "run"])
    hosts.ends_with(75)
    with locked_by_a_reader(shell):
        Hosts(shell, "ab", *options, shell.script, disks=["a", "run"]).ends_with(0)


@as_root
@pytest.mark.slow
def test_a_readers_locks_do_not_hold_up_an_index_that_was_interrupted(shell):
    (shell.folder / "run").mkdir()
    (shell.folder / "records.jsonl").write_text("{}\n")
    Draft(shell.folder / "run/corpus.json.samestep").close()
    with locked_by_a_reader(shell):
        shell.run("index", "records.jsonl", "-o", "run/corpus.json")


@as_root
@pytest.mark.parametrize("how", ["bound", "listening", "full"])
def test_a_launch_is_refused_for_this_users_mark_and_for_no_other(shell, monkeypatch, how):
    monkeypatch.setattr(occupancy, "_PATIENCE_S", 0.1)
    occupy = partial(occupancy.occupy, str(shell.folder), ["host:1"], [])
    with patch.object(occupancy, "_take", wraps=occupancy._take) as take, occupy():
        name = take.call_args.args[0].getsockname().decode()
    refusal = pytest.raises(UsageError, match="already runs a launch")
    with stranger(shell, TAKES_A_NAME, name[1:], how), occupy(), refusal, occupy():
        pass


@as_root
@pytest.mark.xfail(reason="stranger-takes-name-or-lock", strict=True, raises=UsageError)
def test_a_readers_lock_does_not_hold_up_the_first_start_after_an_upgrade(shell):
    (shell.folder / "run").mkdir()
    (shell.folder / "run/run.json").touch()
    with locked_by_a_reader(shell):
        os.close(lock_folder(shell.folder / "run", "in use"))


def test_the_index_of_a_ledgers_log_is_private_even_if_it_was_not(tmp_path):
    index = tmp_path / "ledger.sqlite-shm"
    (usual := tmp_path / "usual").touch(0o644)
    for left in None, None, b"of a killed coordinator":
        if left:
            index.write_bytes(left)
            index.chmod(0o644)
        with closing(ledger.Ledger(tmp_path, coordinators=1)):
            assert index.stat().st_mode & 0o077 == 0
            for name in "ledger.sqlite", "ledger.sqlite-wal":
                assert (tmp_path / name).stat().st_mode == usual.stat().st_mode


def test_a_ledger_is_copied_again_if_its_log_began_anew_meanwhile(tmp_path, monkeypatch):
    path, log, copyfile = (
        tmp_path / "ledger.sqlite",
        tmp_path / "ledger.sqlite-wal",
        shutil.copyfile,
    )
    path.write_bytes(b"before")
    log.write_bytes(b"the first log")

    def copy_and_go_on(source, copy):
        copyfile(source, copy)
        path.write_bytes(b"after")
        log.write_bytes(b"the second log")

    monkeypatch.setattr(shutil, "copyfile", copy_and_go_on)
    assert [ledger._copy_whole(path, tmp_path / "copy") for _ in range(2)] == [False, True]
    assert (tmp_path / "copy").read_bytes() == b"after"


def test_a_running_job_of_an_earlier_release_keeps_its_folder(tmp_path):
    (tmp_path / "run.json").touch()
    fcntl.flock(theirs := os.open(tmp_path, os.O_RDONLY), fcntl.LOCK_EX)
    with pytest.raises(UsageError, match="in use"):
        lock_folder(tmp_path, "in use")
    os.close(theirs)
    os.close(lock_folder(tmp_path, "in use"))


@as_root
@pytest.mark.parametrize("kind", ["folder", "file", "link"])
def test_a_coordinator_does_without_notes_if_their_name_is_taken(tmp_path, monkeypatch, kind):
    (own := tmp_path / "own").mkdir()
    notes = tmp_path / "notes"
    {"folder": notes.mkdir, "file": notes.touch, "link": lambda: notes.symlink_to(own)}[kind]()
    os.lchown(notes, OTHER, OTHER)
    monkeypatch.setattr(rollback_guard, "_folder", lambda: notes)
    disk = "host:1", Seats.of(["host:1"]), tmp_path, bytes(16), 5, Position(4, 10)
    for _ in range(2):
        with closing(rollback_guard.RollbackGuard(*disk)) as guard:
            assert not guard.vouches
            guard.write(5, Position(4, 10))
    assert not list(tmp_path.glob("*/*"))
    rollback_guard.remove_note("host:1")


@as_root
def test_workers_share_a_cache_of_another_name_if_the_usual_one_is_taken(tmp_path, monkeypatch):
    monkeypatch.setenv("SAMESTEP_CACHE_DIR", str(tmp_path))
    (taken := tmp_path / "samestep-cache-0").touch(0o666)
    os.chown(taken, OTHER, OTHER)
    PageCache().put(7, b"a page")
    assert PageCache().get(7) == b"a page"
    assert taken.read_bytes() == b""


@as_root
@pytest.mark.parametrize(
    ("command", "theirs"),
    [
        ("run", "shared"),
        ("run", "shared/history"),
        ("run", "shared/checkpoints"),
        pytest.param("coordinator", "shared", marks=pytest.mark.slow),
    ],
)
def test_another_users_checkpoint_dir_is_refused(shell, command, theirs):
    (shell.folder / theirs).mkdir(parents=True)
    os.chown(shell.folder / theirs, OTHER, -1)
    line = *RUN, "--checkpoint-dir", "shared", shell.script
    if command == "coordinator":
        shell.environment["SAMESTEP_SECRET"], address = shell.secret, shell.address()
        line = command, "--listen", address, "--coordinators", address, *line[3:-1]
    assert f"{theirs} belongs to another user" in shell.run(*line, code=2).err
    assert not [path for path in (shell.folder / "shared").rglob("*") if path.is_file()]


@as_root
def test_the_owner_that_a_mount_gives_this_users_files_counts_as_this_user(tmp_path, monkeypatch):
    tmp_path.chmod(0o777)
    monkeypatch.chdir(tmp_path)
    for name in "own", "theirs":
        os.mkdir(name)
        os.chmod(name, 0o777)
    os.chown("theirs", OTHER + 1, -1)
    os.chown("own", OTHER, -1)
    monkeypatch.setattr(os.path, "realpath", str)  # The folders above are closed to that id.
    monkeypatch.setattr(os.path, "abspath", str)

    def as_on_nfs_with_root_squash(name):
        ctypes.CDLL(None).setfsuid(OTHER)  # It holds for this thread alone.
        require_own(Path(name))

    with ThreadPoolExecutor(1) as thread:
        thread.submit(as_on_nfs_with_root_squash, "own").result()
        with pytest.raises(UsageError, match="another user"):
            thread.submit(as_on_nfs_with_root_squash, "theirs").result()
