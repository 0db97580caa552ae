"""Holds the next test back until the machine has room for it.

There are more pytest workers than the cores could serve at once. A test that mostly waits leaves
cores idle, and so lets another in. Whatever else runs, such as an install, counts as load too.
"""

import fcntl
import os
import time
from contextlib import suppress

import psutil

LOOK_S = 0.1  # At most one test is let in for each look, so that its load shows in a later one.
IDLE_PERCENT = 8  # The slack that tests with deadlines are left.
PASS_S = 1.0  # A worker that was let in may start tests for this long. Most take far less.
_TURN = 0  # The byte of the file that a worker locks while it looks. The places follow it.


def idle_percent(cores):
    busy = psutil.cpu_percent(LOOK_S, percpu=True)
    return 100 - sum(each for core, each in enumerate(busy) if core in cores) / len(cores)


class Gate:
    """All processes that name one file share one gate. A lock ends with its process."""

    def __init__(self, path, cores):
        self._file, self._cores = os.open(path, os.O_CREAT | os.O_WRONLY, 0o600), cores
        self._open_until = 0.0

    def wait(self):
        if time.monotonic() < self._open_until or self._take_place():
            return
        fcntl.lockf(self._file, fcntl.LOCK_EX, 1, _TURN)
        try:
            while not self._take_place():
                if idle_percent(self._cores) >= IDLE_PERCENT:
                    self._open_until = time.monotonic() + PASS_S
                    return
        finally:
            fcntl.lockf(self._file, fcntl.LOCK_UN, 1, _TURN)

    def _take_place(self):
        """A few workers never wait, so that the tests end even on a machine that is never idle."""
        for place in range(1, len(self._cores) // 5 + 3):
            with suppress(BlockingIOError):
                fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, place)
                self._open_until = float("inf")
                return True
        return False

    def close(self):
        os.close(self._file)
