"""A replay makes up for a pass that a rank lost, on that rank alone."""

import pytest

from samestep import load_state

from .small_jobs import result, run, write

pytestmark = pytest.mark.slow

LOOP = """
    if (n, job.rank) == (3, 0): die_once()
    if not step.replayed:
        with open("log", "a") as log: log.write(f"{n} {job.rank}\\n")
        if n == 3: job.checkpoint("best")
"""


def take_log(shell):
    """The steps and ranks that have been logged since the last call."""
    lines = (shell.folder / "log").read_text().splitlines()
    (shell.folder / "log").unlink()
    return sorted(tuple(map(int, line.split())) for line in lines)


@pytest.mark.parametrize("machines", [1, 3])
def test_a_replay_makes_up_once_for_a_guarded_write_that_was_lost(shell, machines):
    write(shell, loop=LOOP, steps=20)
    options, workers = ("--machines", machines, "--no-self-test"), 3 // machines
    run(shell, *options, "--until", 10, workers=workers, code=75)
    assert [rank for step, rank in take_log(shell) if step == 3] == [1, 2]
    options += "--recover", "origin"
    run(shell, *options, "--until", 15, workers=workers, code=75)
    assert [each for each in take_log(shell) if each[0] < 9] == [(3, 0)]
    assert result(run(shell, *options, workers=workers)) == 20
    assert take_log(shell)[0][0] >= 14
    assert load_state(shell.folder / "run", "best")["w"][0] == 4
