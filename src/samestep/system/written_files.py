"""The files that this process has open for writing, whether by Python or by native code."""

import fcntl
import os
import stat
from contextlib import suppress
from pathlib import Path


def written_files() -> dict[int, str]:
    """Each one's path, by its descriptor.

    Left out are the standard output, files with no name, an empty one that is read too, which is a
    lock, and one that is mapped, since what is written to a mapping outlives its process.
    """
    mapped = {int(line.split()[4]) for line in Path("/proc/self/maps").read_bytes().splitlines()}
    found, outputs = dict[int, str](), list[os.stat_result]()
    for descriptor in sorted(map(int, os.listdir("/proc/self/fd"))):
        with suppress(OSError):
            status, flags = os.fstat(descriptor), fcntl.fcntl(descriptor, fcntl.F_GETFL)
            outputs += [status] * (descriptor in (1, 2))
            path = os.readlink(f"/proc/self/fd/{descriptor}")
            writes = flags & os.O_WRONLY or (flags & os.O_RDWR and status.st_size)
            lasts = stat.S_ISREG(status.st_mode) and status.st_nlink
            is_output = any(os.path.samestat(status, each) for each in outputs)
            is_in_memory = status.st_ino in mapped or path.startswith("/memfd:")
            if writes and lasts and not (is_output or is_in_memory):
                found[descriptor] = path
    return found
