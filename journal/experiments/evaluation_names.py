"""What a name gains, and what storing costs. Parts sleep, so the figures do not need free cores.

samestep run --workers 8 --machines 2 --dir RUN journal/experiments/evaluation_names.py
Version 0.2.0 has no names and always shares the work. There both rows time the same thing.
"""

import inspect
import statistics
import time

import samestep

has_names = "name" in inspect.signature(samestep.Job.evaluate).parameters


def median_s(parts, part_s, repeats, options):
    held_out, took = samestep.Manifest.from_counts([parts]), []
    for _ in range(repeats):
        began = time.perf_counter()
        job.evaluate(held_out, lambda part: time.sleep(part_s) or {"n": 1}, batch=1, **options)
        took.append(time.perf_counter() - began)
    return statistics.median(took)


with samestep.join(samestep.Manifest.from_counts([64]), seed=0, global_batch=64, state=None) as job:
    list(job.map_reduce(lambda part: {"count": 1}))
    for label, options in ("named", {"name": "x"} if has_names else {}), ("unnamed", {}):
        long_s, least_s = median_s(2000, 0.005, 3, options), median_s(1, 0, 200, options)
        if job.rank == 0:
            print(f"{label}: 2,000 parts {long_s:.2f} s, one free part {least_s * 1e3:.1f} ms")
