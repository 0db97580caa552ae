"""What is left of a share that one host has not mounted."""

import pytest

from tests.launcher.test_shared_folder import launch_without_the_leaders_share

pytestmark = pytest.mark.slow


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="first-start-without-share")
def test_the_leaders_own_host_does_not_confirm_a_stop_that_the_share_never_got(shell):
    blind, other, _ = launch_without_the_leaders_share(shell)
    other.ends_with(1)
    blind.ends_with(1)
