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
LONG_LOOK_S = 1.5  # A long test's load rises slowly, has dips, and then lasts for minutes.
IDLE_PERCENT = 8  # The slack that tests with deadlines are left.
PASS_S = 1.0  # A worker that was let in may start tests for this long. Most take far less.
_TURN, _LONG_TURN, _PLACES = range(3)  # Bytes of the file. A worker locks a turn while it looks.


def idle_percent(cores, seconds):
    busy = psutil.cpu_percent(seconds, percpu=True)
    return 100 - sum(each for core, each in enumerate(busy) if core in cores) / len(cores)


class Gate:
    """All processes that name one file share one gate. A lock ends with its process."""

    def __init__(self, path, cores):
        self._file, self._cores = os.open(path, os.O_CREAT | os.O_WRONLY, 0o600), cores
        self._open_until, self._has_place = 0.0, False
        self._take_place()

    def wait(self, *, long):
        if self._has_place or (not long and time.monotonic() < self._open_until):
            return
        turn, look_s = (_LONG_TURN, LONG_LOOK_S) if long else (_TURN, LOOK_S)
        if self._take_place():
            return
        fcntl.lockf(self._file, fcntl.LOCK_EX, 1, turn)
        try:
            while not self._take_place():
                if idle_percent(self._cores, look_s) >= IDLE_PERCENT:
                    self._open_until = time.monotonic() + PASS_S
                    return
        finally:
            fcntl.lockf(self._file, fcntl.LOCK_UN, 1, turn)

    def _take_place(self):
        """A few workers never wait, so that the tests end even on a machine that is never idle."""
        for place in range(len(self._cores) // 5 + 2):
            with suppress(BlockingIOError):
                fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, _PLACES + place)
                self._has_place = True
                return True
        return False

    def close(self):
        os.close(self._file)
