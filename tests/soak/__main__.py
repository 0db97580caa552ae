"""Runs a job through random faults, then without them, and compares the two bit for bit.

It also fails if memory, descriptors, threads or processes pile up. The seed fixes the draws, but
real processes do not repeat their timing, so a failed run keeps its folder.
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from samestep.core.errors import Exit

from ..faults.cluster import SAMESTEP, Cluster
from .growth import describe, measure, stays_flat
from .storm import DEADLINE_S, ELDERS, MACHINE_TIMEOUT_S, POOL, Storm

PROGRAM = {"slots": 12, "steps": 10**9, "records": 1009, "batch": 100}


def outcome(job):
    """Of a job that has been told to stop: its length, its digest and its state's bytes."""
    status = job.ends(Exit.STOPPED, "with a checkpoint")
    (state,) = {path.read_bytes() for path in job.checkpoints(status.committed_steps)}
    return status.committed_steps, status.digest, state


def cluster(folder, floats, **options):
    job = Cluster(folder, program=PROGRAM | {"floats": floats}, **options)
    del job.options["no_self_test"]
    (folder / "traps").rmdir()
    return closing(job)


def soak(folder, faults, seed, floats):
    began, samples, course = time.monotonic(), [], []
    times = {"machine_timeout": MACHINE_TIMEOUT_S, "deadline": DEADLINE_S, "checkpoint_every": 1}
    with cluster(folder / "struck", floats, machines=4, workers=2, **times) as job:
        job.start().status(lambda status: status.committed_steps)
        job.start(POOL[-1])
        storm, elders = Storm(job, seed), [job.processes[name] for name in ELDERS]
        storm.warm_up()
        while storm.fired.total() < faults or len(samples) < 4:
            storm.burst()
            samples.append(measure(job))
            course.append(f"{storm.fired.total():4} faults: {describe(job)}")
            if len(samples) % 20 == 0:
                print(
                    f"{time.monotonic() - began:4.0f} s: {storm.fired.total()} faults", flush=True
                )
        storm.calm()
        lived = [name for name, elder in zip(ELDERS, elders, strict=True) if elder.poll() is None]
        views = storm.whole_pool().view
        job.stop()
        steps, digest, state = outcome(job)
    print(f"{storm.fired.total()} faults in {time.monotonic() - began:.0f} s, with {views} views:")
    print(", ".join(f"{fault} {count}" for fault, count in storm.fired.most_common()))
    print(f"medians by quarter; never restarted: {', '.join(lived)}")
    if not (flat := stays_flat(samples)):
        print(*course[:: len(course) // 100 + 1], sep="\n")
    verified = subprocess.run([*SAMESTEP, "verify", "--dir", job.folder]).returncode == 0
    with cluster(folder / "calm", floats, workers=4, coordinators=1, until=steps) as job:
        job.start()
        for step in range(0, steps, 100):  # Patience is for a hang, not for a whole run.
            job.status(lambda status, step=step: status.committed_steps >= step)
        _, calm_digest, calm_state = outcome(job)
    print(f"after {steps} steps: digest {digest}, and {calm_digest} without faults")
    print(f"the states are {'equal' if state == calm_state else 'DIFFERENT'}")
    print(f"{time.monotonic() - began:.0f} s in all")
    return flat and verified and (digest, state) == (calm_digest, calm_state)


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.soak", description=__doc__)
    parser.add_argument("--faults", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--floats", type=int, default=50_021, help="in each vector")
    args = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="samestep-soak-"))
    print(f"seed {args.seed}, in {folder}", flush=True)
    if not soak(folder, args.faults, args.seed, args.floats):
        sys.exit("the soak FAILED")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
