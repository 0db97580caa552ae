"""A host that is launched just after its run has stopped."""

import pytest

from tests.launcher.test_late_seats import launch_late
from tests.open.expected import expect, open_bug


@pytest.mark.slow
@open_bug("late-seat-host-misses-a-stop")
def test_a_host_with_a_seat_that_has_just_missed_a_stop_does_not_wait_to_the_last(shell):
    expect("for 15 s" not in launch_late(shell).ends_with(75).err)
