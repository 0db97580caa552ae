"""How hard pressed the machine was during a test, so that a failure's report can show it."""

import time
from pathlib import Path

import psutil


def _seconds_lost():
    """The first line of a pressure file ends with the microseconds that tasks have waited."""
    lost = {"the host held back an average core": psutil.cpu_times().steal / psutil.cpu_count()}
    for path in Path("/proc/pressure").glob("*"):
        lost[f"some task lacked {path.name}"] = int(path.read_text().split()[4][6:]) / 1e6
    return lost


class Strain:
    def __init__(self):
        self._began, self._lost = time.monotonic(), _seconds_lost()

    def describe(self):
        lost = (
            f"{what} for {now - self._lost[what]:.1f} s" for what, now in _seconds_lost().items()
        )
        return f"In {time.monotonic() - self._began:.1f} s, {', '.join(lost)}."
