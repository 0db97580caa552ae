"""An item deep in a long container, which a variable has too."""

import pytest

from tests.state.test_restored_data import program

__all__ = ["program"]

ROWS = {
    "dicts": ("[{'seen': [k]} for k in range(1100)]", "['seen']"),
    "tuples": ("[(k, ([k],)) for k in range(1100)]", "[1][0]"),
    "a table": ("{k: [[k]] for k in range(1100)}", "[0]"),
    "objects": ("[types.SimpleNamespace(seen=[k]) for k in range(1100)]", ".seen"),
    "a long tuple": ("tuple([k] for k in range(1100))", ""),
    "among numbers": ("[[k] if k == 500 else k for k in range(1100)]", ""),
    "defaults": ("[collections.defaultdict(list, a=[k]) for k in range(1100)]", "['a']"),
}


@pytest.mark.parametrize("case", ROWS)
def test_both_names_still_mean_one_list(program, case):
    rows, way = ROWS[case]
    inside = f"if n == 1: x = rows[500]{way}\nif n > 5: x.append(n)\nsee(rows[500])"
    program.write(f"rows, x = {rows}, None", inside).assert_resumes()
