"""Carried values that share memory, and that a restore still refuses."""

import pytest

from tests.open.expected import expect, open_bug
from tests.state.test_restored_data import program

__all__ = ["program"]


@open_bug("view-in-own-attribute-refused")
def test_a_tensor_may_keep_a_view_of_itself(program):
    pytest.importorskip("torch")
    inside = "if x is None: x = torch.ones(4); x.head = x[:2]\nx.head += 1; see(x.tolist())"
    program.write("import torch; x = None", inside)
    whole = program.run()
    resumed = program.run(whole, 3)
    expect(not resumed.carried.lost)
    assert resumed.seen[8] == whole.seen[8]
