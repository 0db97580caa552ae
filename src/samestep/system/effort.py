"""What the kernel shows of a silent process: whether it has been paused, or is at work."""

import os
import time
from collections.abc import Callable
from contextlib import suppress
from math import inf
from pathlib import Path

from samestep.system import tcp_traffic

_PERIOD_S = 1.0
# In a second, work takes this much of a core or moves this many bytes. Polling takes less.
_CPU_S, _BYTES = 0.05, 100_000
_TICKS = os.sysconf("SC_CLK_TCK")


def is_paused(pid: int) -> bool:
    """Whether a signal has stopped the process. A debugger's stop does not count."""
    with suppress(OSError, IndexError):
        return _stat(pid)[0] == b"T"
    return False


class Efforts:
    """Measures process groups, so that a process is at work while its children are.

    That means reading every process of the machine, so it is done only when it is asked for.
    """

    def __init__(self, groups: Callable[[], set[int]]) -> None:
        self._groups, self._read_at = groups, -inf
        self._spent: dict[int, float] = {}  # By pid.
        self._carried: dict[str, int] = {}  # By connection.
        self._idle: set[int] = set()

    def is_at_work(self, group: int) -> bool:
        """Whether it has been, on average, between the last two readings."""
        if (gap_s := time.monotonic() - self._read_at) >= _PERIOD_S:
            gains, before, self._spent = dict.fromkeys(self._groups(), 0.0), self._spent, {}
            owners = {}
            for pid in map(int, filter(str.isdecimal, os.listdir("/proc"))):
                with suppress(OSError, IndexError):
                    if (owner := int((stat := _stat(pid))[2])) in gains:
                        self._spent[pid], owners[pid] = _spent(pid, stat), owner
                        gains[owner] += self._spent[pid] - before.get(pid, 0.0)
            self._idle = {each for each, gain in gains.items() if gain < gap_s}
            self._idle -= self._transferring(owners, gap_s * _BYTES)
            self._read_at = time.monotonic()
        return group not in self._idle

    def _transferring(self, owners: dict[int, int], least: float) -> set[int]:
        """The idle groups whose open connections have carried so many bytes since last time."""
        before, self._carried = self._carried, tcp_traffic.carried()
        gains = {link: count - before.get(link, 0) for link, count in self._carried.items()}
        if sum(gains.values()) < least:  # A worker may have thousands of descriptors to look at.
            return set()
        links: dict[int, set[str]] = {group: set() for group in self._idle}
        for pid, group in owners.items():
            if group in links:
                links[group] |= gains.keys() & tcp_traffic.opened_by(pid)
        return {group for group in links if sum(gains[x] for x in links[group]) >= least}


def work_s(pid: int) -> float:
    """It grows faster than the clock while the process is at work."""
    return _spent(pid, _stat(pid))


def _spent(pid: int, stat: list[bytes]) -> float:
    """The seconds of least work that the process and its ended children have done."""
    return sum(map(int, stat[11:15])) / _TICKS / _CPU_S + bytes_moved(str(pid)) / _BYTES


def bytes_moved(task: str) -> int:
    """What a task of `/proc` has read and written. Linux leaves out `send` and `recv`."""
    with suppress(OSError):
        return sum(map(int, Path(f"/proc/{task}/io").read_bytes().split()[1:4:2]))
    return 0


def _stat(pid: int) -> list[bytes]:
    return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
