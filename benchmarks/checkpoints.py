"""Measures how long a periodic checkpoint, and a comparison of the ranks' states, hold up a job."""

import time

import launch
import numpy as np
from options import parse_size, parser, positive
from recovery import Job
from report import read_ticks

COMPARED_EVERY = 64  # Steps, for a state of 64 MiB or more.


def saved_steps(job: Job) -> set[int]:
    files = (job.folder / "run").rglob("step-*.safetensors")
    return {int(file.name.split("-")[1]) for file in files} - {0}


def main() -> None:
    own = parser(__doc__)
    own.add_argument("--workers", type=positive, default=4)
    own.add_argument("--size", type=parse_size, default="512MiB", help="of the state")
    own.add_argument("--every", type=float, default=4, help="seconds between checkpoints")
    own.add_argument("--repeats", type=positive, default=5, help="checkpoints")
    given = own.parse_args()

    with launch.scratch() as folder:
        run = [launch.SAMESTEP, "run", f"--dir={folder / 'run'}", f"--workers={given.workers}"]
        script = [str(launch.HERE / "checkpoint_worker.py"), str(folder / "times"), str(given.size)]
        job, saved = Job([*run, f"--checkpoint-every={given.every}", *script], folder), set()
        try:
            while len(saved) <= given.repeats:  # The last one only ends the measurement.
                job.wait_for_steps(1)
                time.sleep(0.5)
                saved |= saved_steps(job)
        finally:
            job.end()
        ticks = dict(read_ticks(folder / "times"))

    steps = sorted(saved)
    periods_s = {step: ticks[step] - ticks[step - 1] for step in range(steps[0], steps[-1])}
    normal_s = np.median(list(periods_s.values()))
    lost_s = {step: period_s - normal_s for step, period_s in periods_s.items()}
    compared = [step for step in lost_s if step % COMPARED_EVERY == 0 and step not in saved]
    others_s = sum(lost_s[step] for step in lost_s.keys() - saved - set(compared))
    print(f"A normal step takes {normal_s * 1000:.1f} ms.\n")
    print("| Time lost | ms | ms for each MiB |\n| --- | --- | --- |")
    for label, seconds in {
        "In a checkpoint's step": np.median([lost_s[step] for step in steps[:-1]]),
        "In the steps until the next, noise included": others_s / (len(steps) - 1),
        "In a step that compares the states": np.median([lost_s[step] for step in compared]),
    }.items():
        print(f"| {label} | {seconds * 1000:.0f} | {seconds * 1000 / (given.size / 2**20):.3f} |")


if __name__ == "__main__":
    main()
