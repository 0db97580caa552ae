"""Tells this machine's own file systems from those that another may be writing to."""

import os
import re
from contextlib import suppress
from pathlib import Path

MOUNTS = Path("/proc/self/mountinfo")
_OWN = rb"ext[234]|xfs|btrfs|zfs|f2fs|bcachefs|tmpfs|overlay"


def is_on_own_disk(folder: Path) -> bool:
    """False in any doubt."""
    with suppress(OSError):
        descriptor = os.open(folder, os.O_PATH)
        try:
            about = Path(f"/proc/self/fdinfo/{descriptor}").read_bytes()
        finally:
            os.close(descriptor)
        if mount := re.search(rb"mnt_id:\s*(\d+)", about):
            return bool(re.search(rb"(?m)^%b .* - (%b) " % (mount[1], _OWN), MOUNTS.read_bytes()))
    return False
