"""A process is told where its loop begins, and whether the job has run before."""

import re

import pytest

from .small_jobs import run, write

pytestmark = pytest.mark.slow
TELL = """
if job.rank == 0 and n == job.first_step:
    print("begins", n, job.restarted)
assert n >= job.first_step
"""


def beginnings(command):
    return re.findall(r"begins (\d+ \w+)", command.out)


def test_a_new_job_a_replaced_worker_and_a_resume(shell):
    write(shell, loop=TELL + "if n == 3 and job.rank == 0: die_once()")
    assert beginnings(run(shell, "--until", 8, workers=3, code=75)) == ["0 False", "4 True"]
    assert beginnings(run(shell, "--no-self-test", workers=3)) == ["7 True"]


def test_a_lone_survivors_companion_begins_at_the_step_that_it_replays(shell):
    write(shell, loop=TELL + "if n == 3 and job.rank == 0: die_once()")
    assert beginnings(run(shell, "--keep-every", 2)) == ["0 False", "2 True"]


def test_a_replay_from_the_first_step_is_a_restart(shell):
    write(shell, loop=TELL + "if n == 3 and job.rank == 1: die_once()")
    assert beginnings(run(shell, "--recover", "origin")) == ["0 False", "0 True"]
    assert beginnings(shell.run("replay", "--dir", "run", "--step", 0)) == ["0 True"]
