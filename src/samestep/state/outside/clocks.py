"""A variable that holds a reading of a clock keeps the resumed process's own.

A monotonic clock counts from its machine's boot, so a deadline from another boot could be days off.
A value counts as a reading only if it began near a clock's time both in the process that saved it
and in the one that restores it, and began as another number in each. No constant does that.
"""

import time
from pathlib import Path
from typing import Any

_AHEAD_S = 86_400  # A deadline may lie so far in the future.
_TICKS_PER_S = 100
_STARTED_S = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19]) / _TICKS_PER_S


def is_reading(value: Any, ahead_s: float = _AHEAD_S) -> bool:
    if type(value) is int and value > 10**9 and value % 10**6:
        value /= 1e9
    elif type(value) is not float or value.is_integer():
        return False
    age_s = time.clock_gettime(time.CLOCK_BOOTTIME) - _STARTED_S + 1
    return any(-age_s < value - now < ahead_s for now in (time.monotonic(), time.time()))


def follows(first: float | None, value: Any) -> bool:
    """Whether it may be a later reading of the clock of which `first` was one."""
    return first is not None and type(value) is type(first) and value > first and is_reading(value)


def has_passed(value: Any) -> bool:
    """Whether a clock has shown it while this process ran."""
    return is_reading(value, 0)
