"""A program that skips its loop when no step is left must not export the first weights."""

import pytest

from tests.interface.small_jobs import result, run, write
from tests.interface.test_carried_data import edit

pytestmark = pytest.mark.slow
EXPORT = "print(state['w'][0], file=open('exported', 'a'), flush=True)"
LOOP = "for step, total in job.map_reduce(gradient):"
GUARDS = {
    "an exit": f"if job.first_step >= 12: {EXPORT}; sys.exit(0)\n    {LOOP}",
    "a rest": f"first = job.first_step\n    {LOOP[:-1]} if 12 - first else ():",
}


@pytest.mark.parametrize("guard", GUARDS)
def test_only_the_last_weights_are_exported(shell, guard):
    write(shell, loop="if (n, job.rank) == (11, 0): die_once()", inside=EXPORT)
    edit(shell, LOOP, GUARDS[guard])
    for _ in "with a kill in the last pass", "again":
        assert result(run(shell, workers=3)) == 12
    assert {*(shell.folder / "exported").read_text().split()} == {"12.0"}


def test_a_first_step_that_is_only_shown_costs_a_finished_job_no_replay(shell):
    write(shell)
    edit(shell, LOOP, f"print('from', job.first_step)\n    {LOOP}")
    run(shell)
    assert "from 12" in run(shell).out


@pytest.mark.xfail(strict=True, reason="skipped-loop-exports-first-weights")
def test_nor_does_a_program_that_skips_its_loop_because_it_has_restarted(shell):
    write(shell, inside=EXPORT)
    edit(shell, LOOP, f"{LOOP[:-1]} if not job.restarted else ():")
    run(shell, workers=1)
    shell.start("run", "--dir", "run", "--coordinators", 1, "train.py").process.wait()
    assert {*(shell.folder / "exported").read_text().split()} == {"12.0"}
