"""How much memory this machine's processes may have in all."""

import os
from contextlib import suppress
from pathlib import Path

from samestep.core.errors import UsageError

VARIABLE = "SAMESTEP_MEMORY_MIB"
# By a control group's controllers: where it is mounted, and the file that has its limit.
_LIMITS = {"": ("sys/fs/cgroup", "memory.max")}
_LIMITS["memory"] = "sys/fs/cgroup/memory", "memory.limit_in_bytes"


def memory_limit(root: Path = Path("/")) -> int:
    """In bytes, the least of the host's memory and the limits of this process's control groups.

    The user may state less.
    """
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    if (mib := os.environ.get(VARIABLE)) is not None:
        if not (mib.isdecimal() and int(mib)):
            raise UsageError(f"{VARIABLE} must be a whole number above 0, not {mib!r}")
        limits.append(int(mib) << 20)
    with suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            own = Path(path.lstrip("/"))
            for group in (own, *own.parents) if controllers in _LIMITS else ():
                mount, name = _LIMITS[controllers]
                with suppress(OSError, ValueError):  # It is not mounted here, or says "max".
                    limits.append(int((root / mount / group / name).read_text()))
    return min(limits)
