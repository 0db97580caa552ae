"""Lets a restarted coordinator know the last halt's age with no date, until its machine reboots."""

import time
from contextlib import suppress
from pathlib import Path

import msgspec

from samestep.core.entries import Halt
from samestep.system.atomic import replacing

_BOOT = Path("/proc/sys/kernel/random/boot_id")


class _Seen(msgspec.Struct):
    halt: float  # Its `time`, which names it.
    boot: str
    uptime_s: float


class HaltNote:
    def __init__(self, folder: Path) -> None:
        self._path = folder / "last-halt"
        self._found: _Seen | None = None
        with suppress(OSError, msgspec.DecodeError):
            found = msgspec.json.decode(self._path.read_bytes(), type=_Seen)
            self._found = found if found.boot == _BOOT.read_text() else None

    def age_s(self, halt: Halt) -> float | None:
        """None unless an earlier process has noted this halt since the machine's boot."""
        found = self._found
        return _uptime_s() - found.uptime_s if found and found.halt == halt.time else None

    def write(self, halt: Halt) -> None:
        """Notes that the halt was made just now. It may block."""
        now_s = _uptime_s()
        with suppress(OSError), replacing(self._path) as draft:
            draft.write_bytes(msgspec.json.encode(_Seen(halt.time, _BOOT.read_text(), now_s)))


def _uptime_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)
