"""A folder chooses neither the job's secret nor its store, and keeps the user's tokens private."""

import json
import sys

import msgspec
import pytest

from samestep.state.outside.restoring import read_load
from tests.interface.small_jobs import write
from tests.launcher.test_slurm_script import submit
from tests.postmortem.test_trusted_folders import RUN, as_another_user, has_run
from tests.state.test_restored_data import Program

pytestmark = pytest.mark.slow


def is_private(path):
    return not path.stat().st_mode & 0o077


def test_run_never_uses_a_secret_that_it_finds(shell):
    write(shell)
    shell.run(*RUN, "--until", 4, "train.py", code=75)
    (secret := shell.folder / "run/secret").chmod(0o644)
    known = secret.read_text()
    shell.run(*RUN, "train.py")
    assert secret.read_text() != known and is_private(secret)


def test_plain_python_takes_the_secret_out_of_its_environment(shell):
    write(shell, loop="assert 'SAMESTEP_SECRET' not in os.environ")
    shell.run("train.py", program=[sys.executable], env={"SAMESTEP_SECRET": shell.secret})


def test_the_slurm_script_calls_nothing_from_a_strangers_folder(shell):
    before, loop = "from functools import partial; report = int", "if n == 9: report()"
    write(shell, before=before, loop=f"{loop}\nif n == 1: report = partial(os.mknod, 'ran')")
    theirs = {"XDG_STATE_HOME": str(shell.folder / "their home"), "SAMESTEP_SECRET": ""}
    submit(shell, "--until", 8, "train.py", then="exit 75", env=theirs).ends_with(75)
    known = (secret := shell.folder / "job/secret").read_text()
    write(shell, before=before, loop=loop)
    submit(shell, "train.py", then="exit 2", env={"SAMESTEP_SECRET": ""}).ends_with(2)
    assert not has_run(shell) and secret.read_text() != known and is_private(secret)
    submit(shell, "train.py", then="exit 0", env=theirs).ends_with(0)
    assert has_run(shell)


@pytest.mark.parametrize("place", ["../chosen", "link"])
def test_a_strangers_folder_does_not_choose_where_the_job_is_saved(shell, place):
    write(shell)
    as_another_user(shell, *RUN, "--until", 4, "train.py", code=75)
    (chosen := shell.folder / "chosen").mkdir()
    (shell.folder / "run/link").symlink_to(chosen)
    (shell.folder / "run/run.json").write_text(json.dumps({"checkpoint_dir": place}))
    for _ in range(2):
        assert "--checkpoint-dir" in shell.run(*RUN, "train.py", code=2).err
    assert not list(chosen.iterdir())
    shell.run(*RUN, "--checkpoint-dir", "chosen", "--until", 8, "train.py", code=75)
    as_another_user(shell, *RUN, "train.py", code=0)  # It is now this job's, and this user's.


@pytest.mark.parametrize("size", [1, 20 << 20], ids=["one file", "blocks"])
def test_only_the_owner_reads_a_token_that_the_loop_has_set(shell, size):
    before = f"state['large'] = np.ones({size}, 'f4')"
    write(shell, before=before, loop="os.environ['HF_TOKEN'] = 'made-up-' + 'token'.upper()")
    shell.run(*RUN, "--until", 4, "train.py", code=75)
    shell.run("fork", "run", "--at", 4, "--dir", "fork")
    files = [each for each in shell.folder.rglob("*") if each.is_file()]
    holders = [each for each in files if b"made-up-TOKEN" in each.read_bytes()]
    assert holders and all(map(is_private, holders))
    assert any(each.parent.name == "blocks" for each in holders) == (size > 1)


@pytest.mark.parametrize(("given", "used"), [("fresh", "fresh"), ("first", "renewed")])
@pytest.mark.parametrize("name", ["HF_TOKEN", "SSH_PRIVATE_KEY"])
def test_a_restore_spares_a_fresh_credential(shell, name, given, used):
    loop = f"if n == 1: os.environ['{name}'] = os.environ['PHASE'] = 'renewed'"
    write(shell, loop=loop, after=f"print(os.environ['{name}'], os.environ['PHASE'])")
    shell.run(*RUN, "--until", 8, "train.py", code=75, env={name: "first", "PHASE": "first"})
    resumed = shell.run(*RUN, "train.py", env={name: given, "PHASE": given})
    assert f"{used} renewed" in resumed.out


def test_a_credential_is_restored_if_the_saver_noted_no_first_one(tmp_path, monkeypatch):
    monkeypatch.setenv("SAMESTEP_TRUST", "1")
    monkeypatch.setenv("PAD_TOKEN", "first")
    inside = "if n == 1: os.environ['PAD_TOKEN'] = 'later'\nsee(os.environ['PAD_TOKEN'])"
    program = Program(tmp_path / "train.py", in_function=False).write("import os", inside)
    load = read_load((unbroken := program.run()).data[3])
    load.changes = [msgspec.structs.replace(each, base=None) for each in load.changes]
    monkeypatch.setenv("PAD_TOKEN", "first")
    resumed = program.run(unbroken, 3, saved=[b"\1" + msgspec.msgpack.encode(load)])
    assert resumed.seen[3] == unbroken.seen[3]


def test_the_stored_source_is_private_in_a_folder_that_has_lost_its_modes(shell):
    write(shell)
    shell.run(*RUN, "--until", 4, "train.py", code=75)
    (folder,) = shell.folder.glob("run/**/programs")
    folder.chmod(0o755)
    before = set(folder.iterdir())
    write(shell, before="password = 'mine'")
    shell.run(*RUN, "train.py")
    assert {each.stat().st_mode & 0o777 for each in set(folder.iterdir()) - before} == {0o600}
