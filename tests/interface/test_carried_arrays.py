"""What passes write into a carried array outlasts a resume and a kill."""

import pytest

from tests.interface.small_jobs import run, write

pytestmark = pytest.mark.slow


def test_a_view_still_writes_to_an_array_that_a_pass_has_made(shell):
    loop = "if n == 0: blocks.append(np.zeros((2, 12), int)); row = blocks[-1][1]\nrow[n] = n"
    write(shell, before="blocks = []", loop=loop, after="print(blocks[0][1].tolist())")
    run(shell, "--until", 6, code=75)
    assert f"[rank 0] {[*range(12)]}" in run(shell).out


@pytest.mark.parametrize("table", ["np.zeros((200_000, 1), int)", "[[0] for _ in range(20_000)]"])
def test_a_change_that_no_sample_shows_outlasts_a_kill(shell, table):
    before = f"table = {table}; pick = lambda rows: rows[7013]"
    loop = "pick(table)[0] += 1\nif (n, job.rank) == (7, 0): die_once()"
    write(shell, before=before, loop=loop, after="print('count', pick(table)[0])")
    assert "[rank 0] count 12" in run(shell, workers=3).out


def test_a_view_still_writes_to_a_reshaped_array_that_the_program_began_with(shell):
    loop = "if n == 0: row = table[1]\nif n > 7: row[n] = n"
    before, after = "table = np.zeros(24, int).reshape(2, 12)", "print('sum', table.sum())"
    write(shell, before=before, loop=loop, after=after)
    run(shell, "--until", 6, code=75)
    assert "[rank 0] sum 38" in run(shell).out


def test_a_new_rank_gets_a_list_of_which_rank_0_holds_an_item(shell):
    loop = "rows.append(np.ones(2))\nif (job.rank, n) == (0, 2): best = rows[-1]"
    write(shell, before="rows, best = [], None", loop=loop, after="print(len(rows), 'rows', best)")
    run(shell, "--until", 6, code=75)
    assert "[rank 3] 12 rows None" in run(shell, workers=4).out
