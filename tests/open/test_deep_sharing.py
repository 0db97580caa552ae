"""An item deep in a long container, which a variable has too."""

from tests.open.expected import expect, open_bug
from tests.state.test_restored_data import program

__all__ = ["program"]


@open_bug("deep-item-restored-as-a-copy")
def test_both_names_still_mean_one_list(program):
    before = "rows, x = [{'seen': [k]} for k in range(1100)], None"
    inside = "if n == 1: x = rows[500]['seen']\nif n > 4: x.append(n)\nsee(rows[500])"
    unbroken = program.write(before, inside).run()
    resumed = program.run(unbroken, 3)
    expect(resumed.carried.lost or resumed.seen[8] == unbroken.seen[8])
