"""Tells this machine's own file systems from those that another may be writing to."""

import os
import re
from contextlib import suppress
from pathlib import Path

MOUNTS = Path("/proc/self/mountinfo")
_OWN = rb"ext[234]|xfs|btrfs|zfs|f2fs|bcachefs|overlay"


def is_on_own_disk(folder: Path, *, or_in_memory: bool = True) -> bool:
    """False in any doubt."""
    kinds = _OWN + b"|tmpfs" * or_in_memory
    with suppress(OSError):
        descriptor = os.open(folder, os.O_PATH)
        try:
            about = Path(f"/proc/self/fdinfo/{descriptor}").read_bytes()
        finally:
            os.close(descriptor)
        if mount := re.search(rb"mnt_id:\s*(\d+)", about):
            return bool(re.search(rb"(?m)^%b .* - (%b) " % (mount[1], kinds), MOUNTS.read_bytes()))
    return False
