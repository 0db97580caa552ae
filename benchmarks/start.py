"""Times a short NumPy job: from the command to its first committed step, and to its end."""

import resource
import statistics
import subprocess
import time

import launch
from options import parser, positive

PROGRAM = """
import time
import numpy as np
import samestep

def body(step):
    for part in step.parts:
        part.contribute("ids", np.float32(part.ids))
    return step.result("ids")

state = {{"total": np.zeros(1)}}
data = samestep.Manifest.from_counts([10 * {workers}])
with samestep.join(data, seed=0, global_batch={workers}, state=state) as job:
    for step, ids in job.steps(body):
        state["total"] += ids
        if step.number == job.rank == 0:
            print("first", time.time())
assert state["total"] == sum(range(10 * {workers}))
"""


def measure(workers: int) -> tuple[float, float, float]:
    with launch.scratch() as folder:
        (folder / "train.py").write_text(PROGRAM.format(workers=workers))
        command = [launch.SAMESTEP, "run", f"--workers={workers}", "--dir=run", "train.py"]
        cpu_s, began = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]), time.time()
        output = subprocess.check_output(command, cwd=folder, text=True)
        first, end = float(output.partition("first")[2].split()[0]), time.time()
        cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - cpu_s
        return first - began, end - began, cpu_s


if __name__ == "__main__":
    own = parser(__doc__)
    own.add_argument("--workers", type=positive, default=2)
    own.add_argument("--repeats", type=positive, default=5)
    given = own.parse_args()
    runs = [measure(given.workers) for _ in range(given.repeats)]
    medians = map(statistics.median, zip(*runs, strict=True))
    print("first step {:.2f} s, end {:.2f} s, CPU {:.2f} s".format(*medians))
