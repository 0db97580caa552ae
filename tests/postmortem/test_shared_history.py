import shutil
import signal

import pytest

import samestep
from samestep.core.errors import DataError, UsageError
from samestep.storage.archive import Archive
from samestep.storage.claims import FolderClaim
from tests.coordinator.learned import Keeper

slow = pytest.mark.slow


def payloads(count, salt=""):
    return [f"{salt}{number}".encode() for number in range(count)]


def test_the_copy_grows_in_few_files_and_a_deposed_leader_cannot_shorten_it(tmp_path):
    for count in range(1, 65):
        Keeper(tmp_path, payloads(count)).save()
        assert len(Archive(tmp_path).segments()) <= 6
    with pytest.raises(UsageError):
        Keeper(tmp_path, payloads(10)).save()
    assert Archive(tmp_path).read() == payloads(64)
    assert Keeper(tmp_path, payloads(10)).missing() == payloads(64)[10:]


@pytest.mark.parametrize("count", [5, 20, 30])
def test_another_history_is_neither_taken_up_nor_overwritten(tmp_path, count):
    Archive(tmp_path).create(payloads(20))
    other = Keeper(tmp_path, payloads(count, "other"))
    for attempt in other.missing, other.save:
        with pytest.raises(UsageError, match="diverged"):
            attempt()
    assert Archive(tmp_path).read() == payloads(20)


def test_no_history_is_written_to_a_folder_that_another_job_has_claimed(tmp_path):
    FolderClaim(tmp_path).make(2)
    with pytest.raises(UsageError, match="belongs to another job"):
        Keeper(tmp_path, payloads(5)).save()
    assert list(tmp_path.iterdir()) == [FolderClaim(tmp_path).path]


@pytest.mark.parametrize("damage", [lambda old: old[:-3], lambda old: old[:-1] + b"!", None])
def test_a_damaged_copy_is_refused_by_new_machines_and_repaired_by_old_ones(tmp_path, damage):
    for count in 20, 21:
        Keeper(tmp_path, payloads(count)).save()
    path = min((tmp_path / "history").iterdir())
    path.write_bytes(damage(path.read_bytes())) if damage else path.unlink()
    with pytest.raises(DataError, match=r"is damaged|lacks entries 0 to 19"):
        Keeper(tmp_path, []).missing()
    Keeper(tmp_path, payloads(21)).save()
    assert Archive(tmp_path).read() == payloads(21)


def test_a_later_format_is_refused(tmp_path):
    Archive(tmp_path).create(payloads(3))
    (path,) = (tmp_path / "history").iterdir()
    path.rename(path.with_suffix(".v2"))
    with pytest.raises(DataError, match="has format 2"):
        Archive(tmp_path).read()


@slow
@pytest.mark.parametrize(("number", "code"), [(signal.SIGTERM, 75), (signal.SIGINT, 130)])
def test_a_job_continues_on_wholly_new_machines(shell, digest, number, code):
    shared = "--checkpoint-dir", "shared", "--checkpoint-every", 0.2
    run = shell.start("run", "--dir", "run", "--machines", 2, *shared, *shell.endless)
    shell.status_when(lambda status: len(status.checkpoints) > 2 and status.checkpoints[1] > 3)
    run.signal(number)
    run.ends_with(code)
    old = shell.run("status", "--dir", "run", "--json").json["committed_steps"]
    shutil.rmtree(shell.folder / "run")
    copied = shell.run("verify", "--dir", "shared", "--json").json["committed_steps"]
    assert copied == old if number == signal.SIGTERM else 0 < copied <= old
    first = shell.run("show", "--dir", "shared", "--step", 0, "--json").json
    until = "--until", old + 5
    shell.run("run", "--dir", "new", "--workers", 3, *shared, *until, *shell.endless, code=75)
    shell.run("run", "--dir", "plain", *until, *shell.endless, code=75)
    assert digest("new") == digest("plain")
    assert shell.run("show", "--dir", "new", "--step", 0, "--json").json == first
    shell.run("verify", "--dir", "new")


@slow
def test_old_machines_catch_up_and_a_stranger_is_refused(shell, train, digest):
    shared = "--checkpoint-dir", "shared"
    train("old", *shared, "--until", 3, code=75)
    train("new", *shared, "--until", 7, code=75)
    resumed = train("old")  # It remembers the folder.
    assert "ran 6" in resumed.out and "ran 5" not in resumed.out  # It replays one step, as proof.
    train("stranger")
    assert "have diverged" in train("stranger", *shared, code=2).err
    train("stranger")  # And does not remember a refused one.
    assert digest("old") == digest("stranger") == digest("shared")


@slow
def test_load_state(shell, train):
    train("run", "--checkpoint-dir", "shared", "--until", 5, code=75)
    exported = train("run").out.split("exported ")[1].split()[0]
    short = train("short", args=["--steps", 5]).out.split("exported ")[1].split()[0]
    run, shared = shell.folder / "run", shell.folder / "shared"
    for folder in run, shared:
        assert samestep.load_state(folder)["weights"].tobytes().hex() == exported
        assert samestep.load_state(folder, 5)["weights"].tobytes().hex() == short
    assert samestep.load_state(shell.folder / "short")["weights"].tobytes().hex() == short
    with pytest.raises(DataError, match=r"no checkpoint of step 6.*\[0, 5, 12\]"):
        samestep.load_state(run, 6)
    newest = max(shared.glob("step-*"))
    newest.write_bytes(newest.read_bytes()[:-1] + b"!")
    with pytest.raises(DataError, match="is damaged"):
        samestep.load_state(run)
    with pytest.raises(UsageError, match="holds no run"):
        samestep.load_state(shell.folder / "nowhere")
