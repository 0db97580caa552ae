import os
import signal
from contextlib import suppress

import pytest


@pytest.fixture
def leave_nothing(shell):
    """An expected failure may leave its job at any point, even while that starts processes."""
    yield

    def none_left():
        for pid in (left := shell.processes()):
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        return not left

    shell.until(none_left)
