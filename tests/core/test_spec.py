"""A group's slots are counted by bisection, which must agree with counting them one by one."""

from hypothesis import given, settings
from hypothesis import strategies as st

from samestep.core.entries import encode
from samestep.core.reduce.spec import Spec, runs


@settings(derandomize=True, deadline=None)
@given(st.sets(st.integers(0, 30), min_size=1))
def test_members_below_a_slot(slots):
    spec = Spec("group", "key", "sum", "float32", (), False, runs(slots), 0, len(slots))
    sent = encode(spec)
    for slot in range(33):
        assert spec.members_below(slot) == sum(member < slot for member in slots)
    assert encode(spec) == sent
