"""What a job keeps when it is stopped and resumed with other options."""

import os
import signal
from contextlib import suppress

import pytest

import samestep

from .small_jobs import run, status, write

pytestmark = pytest.mark.slow


def w(shell, which, folder="run"):
    return samestep.load_state(shell.folder / folder, which)["w"][0]


def test_a_stop_at_a_passed_step_does_not_take_a_name_back(shell):
    write(shell, loop="if n + 1 in (3, 8): job.checkpoint('best')", steps=30)
    run(shell, "--until", 12, code=75)
    run(shell, "--until", 3, code=75)
    assert (w(shell, 3), w(shell, "best")) == (3, 8)
    run(shell, "--checkpoint-every", 0.01)
    assert w(shell, "best") == 8


@pytest.mark.parametrize("until", [10, 11])
def test_keep_every_keeps_the_steps_that_a_resume_begins_with(shell, until):
    write(shell, steps=30)
    run(shell, "--until", until, code=75)
    run(shell, "--keep-every", 10)
    assert [w(shell, step) for step in (10, 20, 30)] == [10, 20, 30]


def test_a_refused_resume_prunes_nothing(shell):
    write(shell, loop="job.checkpoint('last')", steps=30)
    run(shell, "--keep-checkpoints", 100, "--until", 10, code=75)
    write(shell, loop="state['w'] += 1; time.sleep(1.5)", steps=30)
    run(shell, code=4)
    assert status(shell)["checkpoints"] == [*range(11)]


def test_a_shared_folder_that_comes_later_gets_the_checkpoints_that_are_kept(shell):
    write(shell, loop="if n == 2: job.checkpoint('best')", steps=30)
    run(shell, "--keep-every", 5, "--until", 12, code=75)
    run(shell, "--checkpoint-dir", "shared", "--until", 12, code=75)
    assert [w(shell, which, "shared") for which in (0, "best", 5, 10, None)] == [0, 3, 5, 10, 12]


def test_status_lists_no_checkpoint_once_every_file_is_gone(shell):
    write(shell, loop="while n == 5: time.sleep(0.05)")
    job = shell.start("run", "--dir", "run", "train.py")
    shell.status_when(lambda now: now.committed_steps == 6 and now.checkpoints == [0])
    for path in shell.folder.glob("run/agent-0/checkpoints/step-*"):
        path.unlink()
    assert shell.status_when(lambda now: not now.checkpoints).checkpoints_seen
    job.signal(signal.SIGINT)
    job.ends_with(130)


@pytest.mark.parametrize("machines", [2, 3])
@pytest.mark.filterwarnings("ignore:.*from step:UserWarning")
def test_a_stop_saves_the_state_while_the_job_waits_for_a_machine(shell, machines):
    def is_saved():
        steps = shell.committed_steps()
        with suppress(samestep.DataError):  # An unmatched state is given only by its number.
            return steps == w(shell, steps if machines == 2 else None)

    write(shell, loop="time.sleep(0.01)", steps=10**6)
    options = "--machines", machines, "--machine-timeout", 3
    job = shell.start("run", "--dir", "run", *options, "train.py")
    silent = shell.status_when(lambda now: now.committed_steps > 5).agents[0].pid
    os.kill(silent, signal.SIGSTOP)
    shell.status_when(lambda now: f"1 more of {machines} machines" in now.waiting_for)
    job.signal(signal.SIGTERM)
    shell.until(is_saved)
    with suppress(ProcessLookupError):
        os.kill(silent, signal.SIGKILL)
    job.ends_with(75)
    assert status(shell)["world_size"] == machines and is_saved()
