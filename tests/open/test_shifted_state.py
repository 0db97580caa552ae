"""A step function that changes the state while it waits, and then puts it back."""

import pytest

from tests.open.expected import expect, open_bug
from tests.postmortem.test_whole_checkpoints import kill_while_shifted


@pytest.mark.slow
@open_bug("shifted-state-is-copied")
def test_a_new_worker_gets_no_shifted_state(shell):
    expect(kill_while_shifted(shell)[0] == 0)
