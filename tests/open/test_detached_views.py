"""Carried values that share memory or items, and that a restore still takes apart."""

import pytest

from tests.open.expected import expect, open_bug
from tests.state.test_restored_data import program

__all__ = ["program"]


@open_bug("view-of-carried-array-detached-rest")
def test_a_view_still_writes_to_columns_of_objects(program):
    program.write(
        "x = np.zeros((3, 4), object)[:, :2]", "if n == 0: a = x[1]\na += n; see(x.tolist())"
    )
    whole = program.run()
    resumed = program.run(whole, 3)
    expect(resumed.carried.lost or resumed.seen[8] == whole.seen[8])


@open_bug("shared-item-withholds-its-list-rest")
def test_a_new_rank_gets_a_common_list_of_which_each_rank_holds_another_item(program):
    inside = "x.append(np.ones(2))\nif n == job.rank: best = x[-1]\nsee(len(x), best is None)"
    program.write("best = None; x = []", inside)
    ranks = [program.run(rank=rank, size=2) for rank in (0, 1)]
    new = program.run(ranks[0], 3, saved=[each.data[3] for each in ranks], rank=2, size=3)
    expect(new.carried.lost or new.seen[8] == ranks[1].seen[8])


@open_bug("view-in-own-attribute-refused")
def test_a_tensor_may_keep_a_view_of_itself(program):
    pytest.importorskip("torch")
    inside = "if x is None: x = torch.ones(4); x.head = x[:2]\nx.head += 1; see(x.tolist())"
    program.write("import torch; x = None", inside)
    whole = program.run()
    resumed = program.run(whole, 3)
    expect(not resumed.carried.lost)
    assert resumed.seen[8] == whole.seen[8]
