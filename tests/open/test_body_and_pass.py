"""Data that both the step function and a pass change."""

import pytest

from tests.interface.small_jobs import result, run, write

BEFORE = """
    notes = {"scale": None}
    def gradient(part):
        notes["scale"] = notes["scale"] or 1
        return {"g": np.ones(2) * (notes["scale"] if state["w"][0] >= 90 else 1)}
"""


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="read-mark-lost", raises=AssertionError)
def test_a_new_worker_has_what_a_pass_did_to_the_step_functions_own_data(shell):
    loop = "if n == 10: notes['scale'] = 2\nif (n, job.rank) == (69, 1): die_once()"
    write(shell, before=BEFORE, loop=loop, steps=100)
    assert result(run(shell, workers=3)) == 110
