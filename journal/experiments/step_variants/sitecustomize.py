"""Ways to shorten a small step that lost. They patch commit 7d32c6c in each of a job's processes.

    (cd journal/experiments/step_variants && gcc -O2 -shared -fPIC -o spin.so spin.c)
    VARIANT=inline PYTHONPATH=journal/experiments/step_variants \
        python benchmarks/main_job.py --size 4KiB --steps 600
"""

import asyncio
import ctypes
import os
import selectors
import sys


def pin():
    """A core for each coordinator, so that its two threads hand over without waking another."""
    folder = next(word for word in sys.orig_argv if "coordinator-" in word)
    os.sched_setaffinity(0, [17 + int(folder.rpartition("coordinator-")[2][0])])


def sync_inline():
    """Unsafe for heartbeats. It bounds what any scheme without hand-offs could gain."""
    from samestep.coordinator.replica import _Disk

    def write(disk, write):
        loop = asyncio.get_running_loop()

        def sync():
            loop.call_soon_threadsafe = loop.call_soon
            disk._sync([write])
            del loop.call_soon_threadsafe

        loop.call_soon(sync)

    _Disk.write = write


def poll_natively():
    """Without the GIL, so that the loop can stay awake while the disk's thread works."""
    spin, sleep = (
        ctypes.CDLL(f"{os.path.dirname(__file__)}/spin.so").spin,
        selectors.EpollSelector.select,
    )

    def select(selector, timeout=None):
        if timeout != 0:
            spin(selector.fileno(), 2000)
        return sleep(selector, timeout)

    selectors.EpollSelector.select = select


variant = os.environ.get("VARIANT")
if "coordinator" in sys.orig_argv:
    {"pin": pin, "inline": sync_inline, "native": poll_natively}[variant]()
elif "agent" in sys.orig_argv and variant == "native":
    poll_natively()
