"""Sixteen machines come to a sharded pool of sixteen. Run it from the repository.

It prints each step's seconds around their arrival, and the ledger's chain, which no pool changes.
"""

import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

if len(sys.argv) > 1:
    import numpy as np

    import samestep

    weights = {"w": np.arange(4 << 20, dtype=np.float32)}
    moments = samestep.Sharded(weights, lambda x: {"m": np.zeros_like(x.weights)})

    def update(piece):
        piece.state["m"] += piece.sum
        piece.weights -= piece.state["m"] + 1

    def body(step):
        for part in step.parts:
            time.sleep(0.4)
            moments.contribute(part, "w", weights["w"][:999] / 1e6, start=part.slot << 14)
            moments.finish(part)
        moments.update(step, update)

    data, state = samestep.Manifest.from_counts([10**6]), {"weights": weights, "moments": moments}
    sizes = {"global_batch": 256, "slots": 256, "steps": 14}
    with samestep.join(data, seed=1, balance=True, state=state, **sizes) as job:
        for _ in job.steps(body):
            pass
    sys.exit()

sys.path.append(".")
from samestep.core.entries import Commit, View
from tests.faults.cluster import Cluster

with tempfile.TemporaryDirectory() as folder:
    job = Cluster(Path(folder), machines=16, coordinators=1, program={"job": True})
    job.script = Path(__file__).resolve()
    try:
        job.start().status(lambda now: now.committed_steps >= 3)
        job.start(*(f"agent-{number}" for number in range(16, 32)))
        job.status(lambda now: len(now.agents) == 32)
        job.resize(32)
        job.status(lambda now: now.committed_steps == 14)
    finally:
        job.close()
    commits = job.ledger(Commit)
    print(*(f"{x.start}: {x.reason}, {len(x.needy)} needy" for x in job.ledger(View)), sep="\n")
print(*(f"{b.step}: {b.time - a.time:.1f} s" for a, b in pairwise(commits)), sep=", ")
print(f"chain {commits[-1].chain:x}")
