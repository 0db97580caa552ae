"""Keeps bytes on this machine's own disk, until a slower store has taken them."""

import logging
import mmap
import shutil
from collections.abc import Sequence
from itertools import accumulate
from pathlib import Path
from tempfile import TemporaryFile

import numpy as np

from samestep.system.disks import is_on_own_disk
from samestep.transport.memory import Bytes

log = logging.getLogger(__name__)
_LEFT_FREE = 2**30  # The ledger and the program write to that disk too.


def set_aside(folder: Path, parts: Sequence[Bytes]) -> list[Bytes] | None:
    """Returns copies that the kernel need not keep in memory, or None if there can be none.

    Their file has no name, so it goes with the last of them, or with this process.
    """
    ends = list(accumulate(map(len, parts)))
    if not (any(ends) and is_on_own_disk(folder, or_in_memory=False)):
        return None
    try:
        if shutil.disk_usage(folder).free < ends[-1] + _LEFT_FREE:
            return None
        with TemporaryFile(dir=folder) as file:
            file.writelines(each.data for each in parts)
            file.flush()
            mapped = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    except OSError as error:
        log.debug("a save's pieces stay in memory, since %s cannot take them: %s", folder, error)
        return None
    return np.split(np.frombuffer(mapped, np.uint8), ends[:-1])
