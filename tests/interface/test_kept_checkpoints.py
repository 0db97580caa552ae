"""What a job keeps when it is stopped and resumed with other options."""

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
