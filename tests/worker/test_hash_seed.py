"""One job has one order for its sets of strings, unless the user says that this does not matter."""

import subprocess
import sys

import pytest

from tests.interface.small_jobs import result, write

pytestmark = pytest.mark.slow
RUN = "run", "--coordinators", 1, "--dir"
STARTS = {
    "a notebook": ("-c", "exec(open('train.py').read())"),
    "a debugger": ("-m", "pdb", "-c", "break 9", "-c", "continue", "train.py"),  # Never reached.
    "a pipe": ("train.py",),
}


def write_steps(shell, steps, before=""):
    write(shell, steps=steps, before=before)
    script = shell.folder / "train.py"
    text = script.read_text().replace("import samestep", "began = time.time()\nimport samestep")
    script.write_text(text.replace(f"4 * {steps}", "99").replace("seed=1", f"seed=1, {steps=}"))
    shell.environment.pop("PYTHONHASHSEED", None)


def python(shell, how, code=0):
    stdin = subprocess.PIPE if how == "a pipe" else subprocess.DEVNULL
    env = {"SAMESTEP_DIR": "run"}
    job = shell.start(*STARTS[how], program=(sys.executable,), stdin=stdin, env=env)
    job.process.communicate(timeout=120)
    return job.ends_with(code)


@pytest.mark.parametrize("how", STARTS)
def test_no_worker_goes_on_from_steps_that_had_pythons_own_seed(shell, how):
    write_steps(shell, 2)
    first = python(shell, how)
    write_steps(shell, 4)
    assert "PYTHONHASHSEED=random" in shell.run(*RUN, "run", "train.py", code=2).err
    assert "PYTHONHASHSEED=0" in first.err


def test_nor_does_a_replay_a_fork_or_another_notebook_until_the_user_says_so(shell):
    write_steps(shell, 2)
    python(shell, "a notebook")
    refusals = [shell.run("replay", "--dir", "run", "--step", 1, "train.py", code=2)]
    write_steps(shell, 4)
    shell.run("fork", "run", "--at", 2, "--dir", "fork")
    refusals += shell.run(*RUN, "fork", "train.py", code=2), python(shell, "a notebook", code=1)
    assert all("PYTHONHASHSEED=random" in each.err for each in refusals)
    write_steps(shell, 4, before="os.environ['PYTHONHASHSEED'] = 'random'")
    assert result(python(shell, "a notebook")) == 4
    write_steps(shell, 6)
    assert result(shell.run(*RUN, "run", "train.py")) == 6


def test_a_resume_names_the_seed_that_the_job_was_given(shell):
    write_steps(shell, 4)
    shell.run(*RUN, "run", "--until", 2, "train.py", env={"PYTHONHASHSEED": "5"}, code=75)
    assert "PYTHONHASHSEED=5" in shell.run(*RUN, "run", "train.py", code=2).err
    assert result(shell.run(*RUN, "run", "train.py", env={"PYTHONHASHSEED": "5"})) == 4
