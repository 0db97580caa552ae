"""Whether memory, descriptors, threads or processes pile up."""

import os
import re
from contextlib import suppress
from pathlib import Path
from statistics import median

from samestep.agent.data_path import _ADDERS
from samestep.agent.stripes import THREADS

from ..faults.cluster import stat
from .storm import ELDERS

SLACK = {"MiB": 8, "descriptors": 16, "threads": 6, "processes": 6}  # For a burst's leftovers.
POOL_THREADS = THREADS + _ADDERS


def data_threads(pid):
    count = 0
    for thread in os.listdir(f"/proc/{pid}/task"):
        with suppress(FileNotFoundError, ProcessLookupError):
            count += Path(f"/proc/{pid}/task/{thread}/comm").read_text() == "samestep-data\n"
    return count


def measure(job):
    """The threads are those beyond an agent's fixed pool. It starts that at its first large sum,
    which may come at any time, since a resize can make it start again as a spare."""
    found = {("all", "processes"): len(job.descendants())}
    for name in ELDERS:
        pid = job.processes[name].pid
        found[name, "MiB"] = int(stat(pid)[21]) * os.sysconf("SC_PAGESIZE") / 2**20
        found[name, "descriptors"] = len(os.listdir(f"/proc/{pid}/fd"))
        pool = min(data_threads(pid), POOL_THREADS)
        found[name, "threads"] = int(stat(pid)[17]) - pool
    return found


def describe(job):
    """What tells a leak from a new process, from a spare that now works, and from mapped files."""
    parts = []
    for name in ELDERS:
        pid = job.processes[name].pid
        sizes = re.findall(r"Rss(\w+):\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
        memory = " ".join(f"{kind} {int(kib) / 1024:.1f}" for kind, kib in sizes)
        parts.append(f"{name} pid {pid}, {data_threads(pid)} data threads, MiB {memory}")
    return "; ".join(parts)


def stays_flat(samples):
    """Prints each quarter's median. The first quarter warms up, so the second is the base."""
    flat, quarter = True, len(samples) // 4
    for name, unit in samples[0]:
        values = [sample[name, unit] for sample in samples]
        medians = [median(values[i * quarter : (i + 1) * quarter]) for i in range(4)]
        grew = medians[3] > medians[1] + SLACK[unit]
        flat &= not grew
        print(f"{name:14}{unit:12}", *(f"{each:6.0f}" for each in medians), "GREW" * grew)
    return flat
