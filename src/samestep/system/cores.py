"""Keeping threads and workers apart on a large machine.

In a virtual machine, Linux wakes a thread on a busy core rather than an idle one, and moves it only
milliseconds later. So each worker or data thread gets its own share of the cores, if there are
enough for two cores a thread.
"""

import os
from contextlib import suppress

from samestep.core.reduce.tree import cut

CORES = sorted(os.sched_getaffinity(0))


def confine(task: int, index: int, count: int, *, threads: int = 1) -> None:
    """Gives a process, or with `task` 0 this thread, share `index` of `count`."""
    if len(CORES) // count >= 2 * threads:
        with suppress(OSError):  # The process has died, or some cores were taken from this machine.
            os.sched_setaffinity(task, [CORES[at] for at in cut(len(CORES), count, index)])
