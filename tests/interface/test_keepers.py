"""Rows that a rank collects outside `state` come out whole, or the job is refused by name."""

import pytest

from tests.interface.small_jobs import result, run, write
from tests.interface.test_carried_data import edit

pytestmark = pytest.mark.slow
LAST = "if job.rank == job.world_size - 1: rows.append(n)\n"
WHOLE = str([*range(12)])


def test_no_job_ends_without_the_rows_that_a_killed_rank_has_collected(shell):
    loop = LAST + "if (n, job.rank) == (3, 2): die_once()"
    write(shell, before="rows = []", loop=loop, after="print(rows)")
    run(shell, "--until", 6, workers=3, code=75)
    assert WHOLE in run(shell, workers=3).out


@pytest.mark.parametrize("choice", ["the old size", "origin"])
def test_a_job_does_not_shrink_away_the_rank_that_collects_rows(shell, choice):
    write(shell, before="rows = []", loop=LAST, after="print(rows)")
    run(shell, "--until", 6, workers=3, code=75)
    assert "no rank below 2 collects `rows`" in run(shell, workers=2, code=2).err
    options = ("--recover", "origin") if choice == "origin" else ()
    assert WHOLE in run(shell, *options, workers=2 if options else 3).out


@pytest.mark.parametrize("who", ["job.rank == 0", "True"])
@pytest.mark.parametrize(("balance", "machines"), [(False, 1), (True, 1), (True, 3)])
@pytest.mark.parametrize("step", [7, 11])
def test_rank_0_ends_with_every_loss_though_it_is_killed(shell, who, balance, machines, step):
    loop = f"if {who}: rows.append(n)\nif (n, job.rank) == ({step}, 0): die_once()"
    write(shell, before="rows = []", loop=loop, after="print(rows)")
    edit(shell, "state=state", f"state=state, balance={balance}")
    done = run(shell, "--machines", machines, "--keep-every", 4, workers=3 // machines)
    assert f"[rank 0] {WHOLE}" in done.out and result(done) == 12


@pytest.mark.parametrize("how", ["SIGKILL", "SIGTERM"])
@pytest.mark.parametrize("balance", [False, True])
def test_a_logging_script_goes_on_without_its_first_machine(shell, how, balance):
    loop = f"""
        if job.rank == 0: rows.append(n)
        if (n, job.rank) == (7, 0) and once("left"): os.kill(os.getppid(), signal.{how})
        time.sleep(0.05)
    """
    write(shell, before="rows = []", loop=loop, after="print(rows)", steps=30)
    edit(shell, "state=state", f"state=state, balance={balance}")
    done = run(shell, "--machines", 3, "--min-machines", 2, workers=1)
    assert f"[rank 0] {[*range(30)]}" in done.out and result(done) == 30


@pytest.mark.xfail(strict=True, reason="ranks-own-data-lost")
@pytest.mark.parametrize("case", ["a number", "every rank's own rows"])
def test_what_no_keeper_holds_outlasts_a_kill(shell, case):
    loop, rank, whole = "total += n", 0, "66"
    if case != "a number":
        loop, rank, whole = "rows.append(n + job.rank)", 1, str([*range(1, 13)])
    loop += f"\nif (n, job.rank) == (7, {rank}): die_once()"
    after = f"print({'total' if case == 'a number' else 'rows'})"
    write(shell, before="rows, total = [], 0", loop=loop, after=after)
    assert f"[rank {rank}] {whole}" in run(shell, workers=3).out


def test_a_number_that_only_rank_0_keeps_outlasts_its_kill(shell):
    loop = "if job.rank == 0: best = min(best, abs(n - 3))\nif (n, job.rank) == (7, 0): die_once()"
    write(shell, before="best = 99", loop=loop, after="print('best', best)")
    assert "[rank 0] best 0" in run(shell, workers=3).out
