"""What a step of many keys costs the benchmark's own program, with no samestep in it.

Buffers are made once, and the results are a stand-in. Run it from the repository's root.
"""

import statistics
import sys
import time

sys.path.insert(0, "benchmarks")
from options import Options
from workload import Workload

for keys in 1, 300:
    workload = Workload(Options(keys=keys), exact=True)
    vectors, times = workload.allocate(), []
    for step in range(1, 50):
        began, stamps = time.perf_counter(), workload.stamps(step, 0)
        for key, vector in enumerate(vectors):
            workload.compute(key)
            if not workload.is_filled(vector, 0):
                workload.fill(vector, 0)
            workload.stamp(vector, key, stamps)
        workload.check(vectors, step, 1)
        times.append(time.perf_counter() - began)
    print(f"{keys} keys: {statistics.median(times) * 1e3:.2f} ms a step")
