"""Plays `churn.py`'s bad hour under an ordinary script and a tuned one, and compares their steps.

    python benchmarks/ordinary_churn.py --seeds 1 2 3

The ordinary one keeps its count of steps and its losses in plain variables, and the tuned one in
`state`. Both pools play at the same time, so they meet the same load. It fails if either needed
anybody to step in, or ends in other bits than a fixed pool's.
"""

import argparse
import shutil
import sys
import time
from bisect import bisect
from multiprocessing import Pool
from pathlib import Path

import launch
from churn import WARM_STEPS, run_steps
from churn_schedule import add_options, generate
from churn_systems import Samestep
from options import parser
from report import read_ticks

FORMS = "tuned", "ordinary"
SLOTS_A_MACHINE, SLOT_S = 3, 1.0


class Script(Samestep):
    def program(self, folder: Path, slot_s: float) -> list:
        job = self.folder / "ordinary_job.py"
        if not job.exists():  # An edit would have newcomers turned away.
            shutil.copy(launch.HERE / job.name, job)
        flags = ["--tuned"] * (self.system == "tuned") + ["--balance"] * self.given.balance
        return [job, f"--folder={folder}", f"--slots={self.slots}", f"--slot-s={slot_s}", *flags]


def measure(form: str, seed: int, given: argparse.Namespace, folder: Path) -> tuple[int, int, bool]:
    """The steps that ended within the hour, those that were replayed, and whether all was well."""
    schedule = generate(seed, given.machines, given.clock)
    pool = Script(form, given, schedule, folder / f"{form}-{seed}")
    pool.slots, pool.slot_s = SLOTS_A_MACHINE * schedule.most, SLOT_S / schedule.clock
    with pool:
        run_steps(pool, WARM_STEPS)
        start = pool.hour.start = time.time()
        pool.hour.reaches(schedule.hour_s)
        ends, status = run_steps(pool, 1), pool.status()
    # A step's passes end within moments of each other, unless it is replayed.
    ticks = read_ticks(pool.folder / "steps")
    again = {step for step, at in ticks if step + 1 < len(ends) and at > ends[step + 1] + 2}
    is_sound = status.digest == pool.fixed_digest(2, status.committed_steps)
    steps = bisect(ends, start + schedule.hour_s) - bisect(ends, start)
    return steps, len(again), is_sound and not any(each.exits for each in pool.machines)


def main() -> None:
    own = parser(__doc__)
    own.add_argument("--seeds", type=int, nargs="+", required=True)
    add_options(own, machines=8, clock=10)
    own.add_argument("--balance", action="store_true")
    own.add_argument("--timeout", type=float, default=2, help="real seconds, for a silent machine")
    own.add_argument("--checkpoint-every", type=float, default=300, help="seconds of the hour")
    own.add_argument("--patience", type=float, default=300, help="real seconds, for a hang")
    own.add_argument("--keep", type=Path, help="a folder in which to leave the runs and their logs")
    own.set_defaults(own_coordinators=False)
    given, all_sound = own.parse_args(), True
    for seed in given.seeds:
        # A pool's addresses go by its process's id.
        with launch.scratch() as folder, Pool(len(FORMS)) as processes:
            runs = [(form, seed, given, (given.keep or folder).absolute()) for form in FORMS]
            outcomes = processes.starmap(measure, runs, 1)
        for form, (steps, replayed, is_sound) in zip(FORMS, outcomes, strict=True):
            share, all_sound = steps / outcomes[0][0], all_sound and is_sound
            words = f"{steps} steps ({share:.1%}), {replayed} replayed" + ", WRONG" * (not is_sound)
            print(f"seed {seed}, {form}: {words}", flush=True)
    sys.exit(not all_sound)


if __name__ == "__main__":
    main()
