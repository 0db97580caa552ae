"""A folder from someone else runs nothing of theirs unless the user says so."""

import pytest

from tests.interface.small_jobs import write

pytestmark = pytest.mark.slow
RUN = "run", "--dir", "run", "--coordinators", 1
LINES = ["replay --dir run --step 5", "fork run --at 6 --dir fork"]
MARKS = "open('ran', 'w').close()"


def as_another_user(shell, *arguments, code):
    shell.run(*arguments, code=code, env={"XDG_STATE_HOME": str(shell.folder / "their home")})
    (shell.folder / "ran").unlink(missing_ok=True)


def has_run(shell):
    return (shell.folder / "ran").exists()


def their_checkpoint_carries_a_call(shell):
    """Their loop puts a call into a variable. The script that is left never does."""
    before = "from functools import partial; report = int"
    loop = "if n == 4: report()"
    plant = "if n == 1: report = partial(os.mknod, 'ran')"
    write(shell, before=before, loop=f"{loop}\n{plant}")
    as_another_user(shell, *RUN, "--until", 8, "--keep-every", 4, "train.py", code=75)
    write(shell, before=before, loop=loop)


@pytest.mark.parametrize("line", LINES)
@pytest.mark.parametrize("is_on_disk", [False, True], ids=["stored", "beside the folder"])
def test_their_program_runs_only_with_trust(shell, line, is_on_disk):
    write(shell, before=MARKS)
    as_another_user(shell, *RUN, "--until", 8, "train.py", code=75)
    if not is_on_disk:
        (shell.folder / "train.py").unlink()
    told = shell.run(*line.split(), code=2).err
    assert "train.py" in told and "--trust" in told and not has_run(shell)
    shell.run(*line.split(), "--trust")
    assert has_run(shell)


def test_an_edit_of_theirs_to_my_job_runs_only_with_trust(shell):
    write(shell)
    shell.run(*RUN, "--until", 4, "train.py", code=75)
    write(shell, before=MARKS)
    as_another_user(shell, *RUN, "--until", 8, "train.py", code=75)
    write(shell)
    shell.run("replay", "--dir", "run", "--step", 2)
    assert "--trust" in shell.run("replay", "--dir", "run", "--step", 5, code=2).err
    shell.run("replay", "--dir", "run", "--step", 5, "train.py")
    assert not has_run(shell)


@pytest.mark.parametrize("line", LINES)
def test_their_carried_data_enters_my_script_only_with_trust(shell, line):
    their_checkpoint_carries_a_call(shell)
    shell.run("run", "--dir", "mine", "--coordinators", 1, "train.py")
    told = shell.run(*line.split(), "train.py", code=2).err
    assert "step 4" in told and "--trust" in told and not has_run(shell)
    shell.run(*line.split(), "--trust", "train.py")
    assert has_run(shell)


def test_a_home_that_cannot_be_written_stops_no_job(shell):
    write(shell)
    env = {"XDG_STATE_HOME": str(shell.folder / "train.py")}
    shell.run(*RUN, "train.py", env=env)
    shell.run(*LINES[0].split(), env=env, code=2)
    shell.run(*LINES[0].split(), "--trust", env=env)


@pytest.mark.xfail(strict=True, reason="resume-trusts-the-checkpoint", raises=FileExistsError)
def test_a_resume_with_my_script_calls_nothing_of_theirs(shell):
    their_checkpoint_carries_a_call(shell)
    script = shell.folder / "train.py"
    script.write_text(script.read_text().replace("n == 4", "n == 9"))
    shell.start(*RUN, "train.py").process.wait()
    (shell.folder / "ran").touch(exist_ok=False)
