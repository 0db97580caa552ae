"""The main job on capped links, some of them slower, with a network namespace for each machine.

From the repository's root, as root: python -m journal.experiments.uneven_links --slow 250
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np

from journal.experiments.target_on_one_machine import Job

parser = argparse.ArgumentParser(description=__doc__)
for name, default in {"machines": 16, "workers": 1, "steps": 30, "mbit": 500}.items():
    parser.add_argument(f"--{name}", type=int, default=default)
parser.add_argument("--size", default="64MiB")
parser.add_argument("--slow", type=int, nargs="*", default=[], help="other caps, one a machine")
given = parser.parse_args()

with tempfile.TemporaryDirectory() as folder:
    job = Job(Path(folder), given)
    try:
        caps = [given.mbit] * (given.machines - len(given.slow)) + given.slow
        for number, mbit in enumerate(caps):
            job.cap(f"agent-{number}", mbit)
        job.start()
        while len(job.ticks()) < given.steps:
            count = len(job.ticks())
            job.until(lambda count=count: len(job.ticks()) > count)
        steps = np.diff(job.ticks()) * 1000
    finally:
        job.close()
print("every fourth step:", *steps[::4].round().astype(int))
print(f"the later half: p50 {np.median(steps[len(steps) // 2 :]):.0f} ms")
