"""What a rank shows beside data that its step function reads."""

from types import SimpleNamespace

import pytest

from samestep.core.carried import READ
from samestep.worker.donor import Donor


@pytest.mark.parametrize(
    ("looks_before", "after", "shown"),
    [(True, 1, {"rows", "count"}), (True, 2, {"count"}), (False, 1, set())],
)
def test_it_shows_only_what_that_function_is_known_to_have_left_alone(looks_before, after, shown):
    """Survivors that have all run it twice would be equal, so no probation could tell."""
    data = {"rows": 1, "count": 1}
    carried = SimpleNamespace(names=(READ,), givable=data, needed={*data}, digests=data.copy)
    donor = Donor(carried, SimpleNamespace(may_be_any=bool))
    donor.show(surely=True, runs_apart=False)  # No step allows for what that has cost.
    donor.begin_body(surely=looks_before)
    data["rows"] = after
    assert {*donor.show(surely=True, runs_apart=False).digests} == shown
