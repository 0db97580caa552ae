"""A rank that alone changes some data for the first time, and is lost at once, still has it."""

import pytest

from tests.interface.small_jobs import result, run, write
from tests.interface.test_carried_data import edit

pytestmark = pytest.mark.slow
CHANGE = "if job.rank == 0 and n % 50 == 17 and n > 50: best = n; rows.append(n)\n"
PROGRAM = {"before": "best, rows = 0, []", "after": "print(best, rows, job.first_step)"}


def test_a_worker_has_the_change_that_its_rank_made_as_it_died(shell):
    before = "count = 0; gradient = lambda part: {'g': np.ones(2) * (2 if count >= 50 else 1)}"
    loop = "if n >= 68 and job.rank == 1: count += 2\nif (n, job.rank) == (68, 1): die_once()"
    write(shell, before=before, loop=loop, steps=100)
    assert result(run(shell, workers=4)) == 101.75


@pytest.mark.parametrize("joins", ["state=state", "state=state, balance=True", "state=None"])
def test_rank_0_has_the_first_row_of_the_pass_in_which_it_died(shell, joins):
    write(shell, loop=CHANGE + "if (n, job.rank) == (67, 0): die_once()", steps=80, **PROGRAM)
    edit(shell, "state=state", joins)
    if joins == "state=None":
        edit(shell, 'state["w"] += total["g"] / 4', "")
    done = run(shell, workers=3)
    assert "[rank 0] 67 [67]" in done.out
    assert done.err.count("rank 0 may change `best`, `rows`") == 1


def test_so_it_does_if_its_machine_is_gone_for_good(shell):
    loss = "if (n, job.rank) == (67, 0) and once('left'): os.kill(os.getppid(), 9); die_once()"
    write(shell, loop=CHANGE + loss, steps=80, **PROGRAM)
    assert "[rank 0] 67 [67]" in run(shell, "--machines", 3, "--min-machines", 2, workers=1).out


def test_a_step_function_has_the_first_record_that_it_noted(shell):
    before = """
        bad, state["large"] = [], np.zeros(1 << 23)
        def gradient(part):
            if (part.step, part.slot) == (67, 3): bad.append(part.step)
            return {"g": np.ones(2)}
    """
    loop = "if (n, job.rank) == (68, 3): die_once()"
    write(shell, before=before, loop=loop, after="print(bad)", steps=80)
    assert "[rank 3] [67]" in run(shell, workers=4).out


def test_the_loss_of_another_rank_costs_no_replay(shell):
    write(shell, loop=CHANGE + "if (n, job.rank) == (7, 1): die_once()", **PROGRAM)
    assert "[rank 1] 0 [] 8" in run(shell, workers=3).out


def test_nor_does_that_of_a_rank_which_only_logs(shell):
    loop = """
        if job.rank == 0:
            line = {"step": n}
            line["w"] = state["w"][0]
            logging.warning(line); print(line, file=log)
        if (n, job.rank) == (7, 0): die_once()
    """
    before = "import logging; log = open('log', 'a')"
    write(shell, before=before, loop=loop, after="print('from', job.first_step)")
    assert "[rank 0] from 8" in run(shell, workers=3).out


def test_a_change_that_has_yet_to_come_does_not_hold_up_a_shrink(shell):
    write(shell, loop="if job.rank == job.world_size - 1 and n == 9: rows.append(n)", **PROGRAM)
    run(shell, "--until", 6, workers=3, code=75)
    assert "[rank 1] 0 [9]" in run(shell, workers=2).out
