"""The only rank that has some data is not forgotten, and a shrink does not drop that data."""

import pytest

from tests.interface.small_jobs import run, write
from tests.interface.test_carried_data import edit

pytestmark = pytest.mark.slow
DIES_IN_ITS_STEP = """
rows = []
def gradient(part):
    if (state["w"][0], job.rank) >= (7, 0) and job.rank == {0}: die_once()
    time.sleep(0.02)
    return {{"g": np.ones(2)}}
"""


@pytest.mark.parametrize(("machines", "rank"), [(1, 0), (1, 2), (2, 3), (4, 0), (4, 3)])
def test_a_keeper_that_others_cover_for_has_its_rows(shell, machines, rank):
    loop = f"if job.rank == {rank}: rows.append(n)"
    write(shell, before=DIES_IN_ITS_STEP.format(rank), loop=loop, after="print(rows)", steps=40)
    edit(shell, "state=state", "state=state, balance=True")
    done = run(shell, "--machines", machines, workers=4 // machines)
    assert f"[rank {rank}] {[*range(40)]}" in done.out


def test_a_shrink_does_not_drop_rows_that_lie_beside_timings(shell):
    before = "log = {'took': [], 'n': []}; note = lambda key, value: log[key].append(value)"
    write(shell, before=before, loop="log['took'].append(time.time()); note('n', n + job.rank)")
    run(shell, "--until", 6, workers=3, code=75)
    assert "would lose what rank 2 has in `log`" in run(shell, workers=2, code=2).err
