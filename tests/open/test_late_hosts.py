"""A host that is launched just after its run has stopped."""

import pytest

from tests.launcher.test_late_seats import launch_late
from tests.open.expected import expect, open_bug


@pytest.mark.slow
@open_bug("late-seat-host-misses-a-stop")
def test_a_host_with_a_seat_that_has_just_missed_a_stop_does_not_wait_to_the_last(shell):
    late = launch_late(shell, 1)
    code = shell.until(late.process.poll)
    assert code in (69, 75)
    expect(code == 75 and "for 15 s" not in late.err)
