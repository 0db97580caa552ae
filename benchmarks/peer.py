"""The main job's loop around a bare all-reduce: the same inputs, check and stopwatch.

Peers read no records, take no checksum and commit nothing. One that sums in place leaves its
background spoilt, and is spared writing it again except for the steps that check it.
"""

from collections.abc import Callable

import numpy as np
import psutil
from options import Options
from report import Recorder
from workload import Vector, Workload

AllReduce = Callable[[Vector, Vector], Callable[[], object] | None]
"""Starts to sum its first argument into its second. Returns what waits for that, if anything."""


def run(
    options: Options, system: str, all_reduce: AllReduce, *, rank: int, ranks: int, in_place: bool
) -> None:
    np.seterr(over="ignore")  # A background that is summed again and again ends at infinity.
    workload = Workload(options, exact=False)
    inputs = workload.allocate()
    totals = inputs if in_place else workload.allocate()
    weights = workload.allocate() if options.state else []
    recorder = Recorder(options, psutil.Process().parents()[0])

    for step in range(options.last_step + 1):
        stamps, waits = workload.stamps(step, rank), []
        for key, vector in enumerate(inputs):
            workload.compute(key)
            if options.refill or options.checks_all(step):
                workload.fill(vector, rank)
            workload.stamp(vector, key, stamps)
            waits.append(all_reduce(vector, totals[key]))
        for wait in filter(None, waits):
            wait()
        if rank == 0:
            recorder.tick(step)
        workload.check(totals, step, ranks)
        for weight, total in zip(weights, totals, strict=False):
            weight += total

    # The others stay until rank 0 has measured their memory, and it hears that they all passed.
    passed = np.ones(1, np.float32)
    if wait := all_reduce(passed, passed if in_place else passed.copy()):
        wait()
    if rank == 0:
        recorder.report(system, ranks, options.size * (2 - in_place + options.state))
