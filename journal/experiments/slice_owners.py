"""Fixed weights for the slices, and spares as their owners: see ../slice-owners.md.

As a command, this is `samestep agent` with another schedule:

    WEIGHTS=host:3,other:2 python slice_owners.py agent ...   slices in proportion to the weights
    SPARES_OWN=1 python slice_owners.py agent ...             only machines with no slots own any

As the agent's program, it takes the number of slots. Ranks past them stand in for spares: they
contribute nothing and are sent no result.
"""

import os
import sys
import time
from dataclasses import replace
from itertools import accumulate

import numpy as np

import samestep
from samestep.core import schedule
from samestep.protocol.layout import Layout

LENGTH = 1 << 24
make_plan = Layout._make_plan


def weighted_routes(spans, me, elements, itemsize, weights):
    owners = [machine for machine, weight in enumerate(weights) if weight]
    waves = max(1, elements * itemsize // (len(owners) * schedule.CHUNK_BYTES))
    ends = [0, *accumulate(weights[owner] for _ in range(waves) for owner in owners)]
    bounds = [int(end / ends[-1] * elements) // 64 * 64 for end in ends[:-1]] + [elements]
    routes = []
    for index in range(waves * len(owners)):
        parent, children, sources, span = schedule._role(spans, me, owners[index % len(owners)])
        children = tuple(child for child in children if range(*spans[child]))
        routes.append(schedule.Route(*bounds[index : index + 2], parent, children, sources, span))
    return routes


def other_plan(layout, spec):
    plan = make_plan(layout, spec)
    spans = [spec.leaves_of(slots) for slots in layout._slots_by_place]
    if "SPARES_OWN" in os.environ:
        weights = [int(not range(*span)) for span in spans]
    else:
        by_host = dict(pair.split(":") for pair in os.environ["WEIGHTS"].split(","))
        weights = [float(by_host[each.address.split(":")[0]]) for each in plan.machines]
    how = plan.combiner
    return replace(
        plan, routes=weighted_routes(spans, plan.me, how.elements, how.itemsize, weights)
    )


def body(step):
    for part in step.parts:
        buffer = part.buffer("grad", LENGTH, np.float32)
        buffer[::4096] = step.number + part.slot
        part.contribute("grad", buffer)
        return step.result("grad")


def program(slots):
    manifest, times = samestep.Manifest.from_counts([10**6]), []
    settings = {"seed": 1, "global_batch": slots, "steps": 12, "slots": slots}
    with samestep.join(manifest, state=None, **settings) as job:
        for step, total in job.steps(body):
            times.append(time.perf_counter())
            wanted = sum(range(step.number, step.number + slots))
            assert total is None or (total[::4096] == wanted).all()
    if job.rank == 0:
        took = np.diff(times[2:]) * 1000
        print(f"p50 {np.median(took):.0f} ms, worst {took.max():.0f} ms")


if sys.argv[1] == "agent":
    from samestep.cli.main import main

    Layout._make_plan = other_plan
    main()
else:
    program(int(sys.argv[1]))
