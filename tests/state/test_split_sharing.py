"""Carried values that share memory or items, where a restore would take them apart, are named."""

import pytest

from tests.interface.small_jobs import run, write
from tests.state.test_restored_data import program

__all__ = ["program"]

COLUMNS = "x = np.zeros((3, 4), object)[:, :2]"
MANY = "x = [*np.zeros((4, 70)).T]"


@pytest.mark.parametrize(
    ("before", "view"),
    [(COLUMNS, "x[1]"), (COLUMNS, "x[1:]"), (COLUMNS, "x[:, 0]"), (MANY, "x[0][1:3]")],
)
def test_a_view_that_would_come_back_as_a_copy_is_named(program, before, view):
    inside = f"if n == 0: a = {view}\na += n; see({'x.tolist()' if before == COLUMNS else 'x'})"
    whole = program.write(before, inside).run()
    assert whole.carried.unsaved == ("a",)
    with pytest.raises(NameError):  # It runs on here, where a job would stop.
        program.run(whole, 3)


@pytest.mark.parametrize(
    ("before", "first"),
    [
        ("x = np.zeros((3, 4), object)", "a = x[:, :2]"),
        (COLUMNS, "a = x[1].copy()"),
        ("", "y = np.zeros((3, 2), object); x, a = y[:, 0], y[:, 1]; del y"),
    ],
)
def test_objects_that_share_nothing_or_lie_in_a_whole_array_are_restored(program, before, first):
    program.write(before, f"if n == 0: {first}\na += n; see(x.tolist(), a)").assert_resumes()


def grown(program, inside):
    program.write("best = None; x = []", inside)
    ranks = [program.run(rank=rank, size=2) for rank in (0, 1)]
    return program.run(ranks[0], 3, saved=[each.data[3] for each in ranks], rank=2, size=3)


def test_a_new_rank_may_not_lack_a_common_list_of_which_each_rank_holds_another_item(program):
    inside = "x.append(np.ones(2))\nif n == job.rank: best = x[-1]\nsee(len(x), best is None)"
    assert list(grown(program, inside).carried.lost) == ["x"]


def test_it_begins_a_list_afresh_in_which_ranks_differ(program):
    inside = "x.append(np.full(2, job.rank))\nif n == job.rank: best = x[-1]\nsee(len(x), best)"
    assert not grown(program, inside).carried.lost


@pytest.mark.slow
def test_a_job_with_such_a_common_list_grows_only_by_a_replay(shell):
    loop = "x.append(np.ones(2))\nif n == job.rank: best = x[-1]"
    write(shell, before="best = None; x = []", loop=loop, after="assert len(x) == 12, best")
    run(shell, "--until", 6, workers=2, code=75)
    assert "`x`" in run(shell, workers=3, code=2).err
    run(shell, "--recover", "origin", workers=3)
