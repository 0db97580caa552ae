"""Arguments and paths need not be UTF-8."""

import os
from functools import partial

import pytest

from tests.interface.small_jobs import result, write

NAME = os.fsdecode(b"caf\xe9")


@pytest.mark.slow
def test_a_job_with_stray_bytes_in_every_name_recovers_resumes_and_replays(shell):
    before = f"assert sys.argv[1] == {NAME!a}; open({NAME + '.txt'!a}).read()"
    write(shell, before=before, loop="if (n, job.rank) == (3, 1): die_once()")
    (home := shell.folder / NAME).mkdir()
    (shell.folder / "train.py").rename(home / f"{NAME}.py")
    (home / f"{NAME}.txt").write_text("a setting")
    run = partial(shell.run, cwd=home)
    options = "--dir", "run", "--coordinators", 1, "--workers", 2, "--checkpoint-dir", "shared"
    run("run", *options, "--until", 6, f"{NAME}.py", NAME, code=75)
    assert (home / "died").exists()
    assert result(run("run", *options[:-2], f"{NAME}.py", NAME)) == 12
    run("replay", "--dir", "run", "--step", 5)
    run("verify", "--dir", "run")
    assert run("status", "--dir", "run", "--json").json["committed_steps"] == 12


@pytest.mark.slow
def test_an_error_that_names_such_a_file_reaches_the_user(shell):
    write(shell, loop=f"raise samestep.DataError('no ' + {NAME!a})")
    job = shell.start("run", "--dir", "run", "--coordinators", 1, "train.py")
    assert job.process.wait(120) and "no caf" in job.err and "UnicodeEncodeError" not in job.err
