"""Tells physical hosts apart, where that can be done for sure."""

from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_64_hexdigest


def hardware_id(root: Path = Path("/")) -> str:
    """A digest of the board's UUID, which only root may read. Empty if it shows nothing.

    A virtual machine's UUID is its own, and the next one on the same host has another. Only x86
    says whether it is virtual.
    """
    with suppress(OSError):
        words = (root / "proc/cpuinfo").read_bytes().split()
        if b"flags" in words and b"hypervisor" not in words:
            return xxh3_64_hexdigest((root / "sys/class/dmi/id/product_uuid").read_bytes().strip())
    return ""
