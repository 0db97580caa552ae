"""The gaps between a sharded job's commits while machines come and go. Run it from the repository.

Six machines of one worker, 72 slots that each sleep for 0.1 s, 32 MiB of weights with two moments,
and a program that takes 4 s to call `join`. Gaps are in usual steps of the smaller size.
"""

import sys
import tempfile
import time
from pathlib import Path
from statistics import median

if len(sys.argv) > 1:
    import numpy as np

    import samestep

    weights = {"w": np.zeros(8 << 20, np.float32)}
    moments = samestep.Sharded(weights, lambda x: {key: np.zeros_like(x.weights) for key in "mv"})
    gradient = np.ones(1 << 16, np.float32)

    def update(piece):
        piece.state["m"] += piece.sum
        piece.weights -= piece.state["m"]

    def body(step):
        for part in step.parts:
            time.sleep(0.1)
            moments.contribute(part, "w", gradient, start=part.slot << 16)
        moments.update(step, update)

    time.sleep(4)
    data, state = samestep.Manifest.from_counts([10**6]), {"weights": weights, "moments": moments}
    with samestep.join(data, seed=1, global_batch=72, slots=72, balance=True, state=state) as job:
        for _ in job.steps(body):
            pass
    sys.exit()

sys.path.append(".")
from samestep.core.entries import Commit
from tests.faults.cluster import Cluster


def after(steps):
    first = job.status().committed_steps
    return job.status(lambda status: status.committed_steps >= first + steps).committed_steps


with tempfile.TemporaryDirectory() as folder:
    job = Cluster(
        Path(folder), machines=6, coordinators=1, machine_timeout=0.5, program={"job": True}
    )
    job.script, marks = Path(__file__).resolve(), {}
    try:
        job.start()
        marks["a machine is lost"] = after(4)
        time.sleep(0.6)
        name = job.agent_of(2)
        job.kill(name)
        marks["five machines"] = after(3)
        marks["a machine joins"] = after(4)
        job.start(name).status(lambda status: status.machines == 6)
        marks["a worker is killed"] = after(5)
        time.sleep(0.6)
        job.kill(job.pid_of(2))
        marks["its successor enters"] = after(1)
        marks["end"] = after(8)
    finally:
        job.close()
    times = [each.time for each in job.ledger(Commit)]
ends = [*marks.values()][1:]
gaps = {
    x: [times[at] - times[at - 1] for at in range(marks[x], end)]
    for x, end in zip(marks, ends, strict=False)
}
usual = median(gaps.pop("five machines"))
print(f"{usual:.2f} s;", "; ".join(f"{x} {max(each) / usual:.2f}" for x, each in gaps.items()))
