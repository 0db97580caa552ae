"""A rank counts as a keeper for as long as it has the data, also between checks of the state."""

from types import SimpleNamespace

import pytest

from samestep.core.entries import StateCheck
from samestep.protocol.state_checks import StateChecks


def check(checks, step, first, last):
    state = StateCheck(0, b"", (), keepers={"x": first}, last_keepers={"x": last})
    checks.note(step, state, step - 1, is_judged=True)


def view(size):
    return SimpleNamespace(job_machines=[SimpleNamespace(workers=size)])


@pytest.mark.parametrize(("last", "size", "then"), [(3, 8, 7), (0, 8, 0), (3, 2, 1)])
def test_new_ranks_keep_what_all_the_others_do(last, size, then):
    check(checks := StateChecks(), 8, 0, last)
    checks.note_size(view(4), view(size))
    assert (checks.keepers["x"].last, checks.keepers["x"].last_needed) == (then, 0)


@pytest.mark.parametrize("voters", [(0, 3), (4, 7)])
def test_a_check_by_some_ranks_leaves_the_others_keepers(voters):
    check(checks := StateChecks(), 8, 0, 7)
    check(checks, 16, *voters)
    assert (checks.keepers["x"].first, checks.keepers["x"].last) == (0, 7)
    assert checks.keepers["x"].last_needed == 0
