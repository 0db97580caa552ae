"""Each coordinator's private memory, as a job with a shared checkpoint folder runs 120,000 steps.

python journal/experiments/coordinator_memory.py
"""

import os
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import samestep
from samestep.cli.client import Target
from samestep.core.errors import SamestepError

STEPS = 120_000


def work():
    manifest = samestep.Manifest.from_counts([STEPS + 5000])
    with samestep.join(manifest, seed=0, global_batch=1, state=None) as job:
        for _ in job.map_reduce(lambda part: {"count": len(part.ids)}):
            pass


def private_mib(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("RssAnon")) / 1024


def measure(folder):
    options = f"--dir={folder}/run", f"--checkpoint-dir={folder}/shared", "--checkpoint-every=1"
    command = sys.executable, "-m", "samestep", "run", "--workers=1", *options, __file__
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as job:
        due = 1000
        while due <= STEPS and job.poll() is None:
            time.sleep(0.2)
            with suppress(SamestepError):
                status = Target.of_run(Path(folder, "run")).status()
                if status.committed_steps >= due:
                    due = (due // 20_000 + 1) * 20_000
                    members = sorted(status.coordinators, key=lambda each: not each.leader)
                    sizes = " ".join(f"{private_mib(each.pid):.1f}" for each in members)
                    print(f"{status.committed_steps} steps: {sizes} MiB, leader first", flush=True)


if "RANK" in os.environ:
    work()
else:
    with tempfile.TemporaryDirectory() as scratch:
        measure(scratch)
