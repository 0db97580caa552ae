"""Plays a bad hour on this host, under `samestep launch --pool` or a peer, and prints its costs.

    python benchmarks/churn.py --seeds 1 2 3 --systems sharded unsharded fsdp2 torchft

The pool is smaller than the large target's, and the clock faster. Slots mostly sleep and the model
is small, so the figures show what a system waits for, and not what its bytes cost. A program's
start is real, and takes no less on a faster clock. Gaps, retries and replays are in steps.
It fails if samestep needed anybody to step in, or ends in other bits than a fixed pool's.
"""

import argparse
import sys
import time
from bisect import bisect
from math import ceil
from pathlib import Path
from typing import NamedTuple

import launch
import numpy as np
from churn_costs import Cost, costs, step_ends, table
from churn_schedule import add_options, generate
from churn_systems import SYSTEMS, Pool, Samestep
from options import parser

WARM_STEPS, TIMED_STEPS = 5, 8


class Outcome(NamedTuple):
    steps: int  # Those that ended within the hour.
    fixed_steps: float  # What the same system makes on a fixed pool of the mean size.
    costs: list[Cost]
    exits: int  # Of machines that had no notice.
    digests: tuple[str, str] | None  # Under samestep: the job's, and a fixed pool's.


def run_steps(pool: Pool, count: int) -> list[float]:
    goal, end = len(step_ends(pool.folder)) + count, time.monotonic() + pool.given.patience
    while len(ends := step_ends(pool.folder)) < goal:
        if time.monotonic() > end:
            sys.exit(f"{(pool.folder / 'log').read_text()[-20_000:]}{pool.system} hung")
        time.sleep(0.05)
    return ends


def measure(system: str, seed: int, given: argparse.Namespace, folder: Path) -> Outcome:
    schedule = generate(seed, given.machines, given.clock)
    size = round(schedule.mean_size)
    with SYSTEMS[system](system, given, schedule.fixed(size), folder / "fixed") as pool:
        ends = run_steps(pool, WARM_STEPS + TIMED_STEPS)
    usual_s = float(np.median(np.diff(ends[-TIMED_STEPS:])))

    def step_s(machines: int) -> float:
        return usual_s + pool.slot_s * (ceil(pool.slots / machines) - ceil(pool.slots / size))

    with SYSTEMS[system](system, given, schedule, folder / "churn") as pool:
        run_steps(pool, WARM_STEPS)
        start = pool.hour.start = time.time()
        pool.hour.reaches(schedule.hour_s)
        ends = run_steps(pool, 1)
        status = pool.status() if isinstance(pool, Samestep) else None
    return Outcome(
        bisect(ends, start + schedule.hour_s) - bisect(ends, start),
        schedule.hour_s / usual_s * schedule.mean_size / size,
        costs(schedule, pool.folder, start, pool.slots, step_s),
        sum(each.exits for each in pool.machines),
        status and (status.digest, pool.fixed_digest(size, status.committed_steps)),
    )


def command_line() -> argparse.ArgumentParser:
    own = parser(__doc__)
    own.add_argument("--seeds", type=int, nargs="+", required=True)
    own.add_argument("--systems", choices=SYSTEMS, nargs="+", default=["sharded", "unsharded"])
    add_options(own, machines=8, clock=10)
    own.add_argument("--timeout", type=float, default=2, help="real seconds, for a silent machine")
    own.add_argument("--checkpoint-every", type=float, default=120, help="seconds of the hour")
    own.add_argument("--fixed", action="store_true", help="run samestep without `balance`")
    own.add_argument("--own-coordinators", action="store_true", help="on the pool's machines")
    own.add_argument("--torchft-venv", type=Path, default=launch.HERE.parent / ".venv-torchft")
    own.add_argument("--patience", type=float, default=300, help="real seconds, for a hang")
    own.add_argument("--keep", type=Path, help="a folder in which to leave the runs and their logs")
    own.add_argument("--each", action="store_true", help="also list each change")
    return own


def main() -> None:
    given, is_sound = command_line().parse_args(), True
    for system in given.systems:
        found = []
        for seed in given.seeds:
            with launch.scratch() as folder:
                folder = given.keep.absolute() / f"{system}-{seed}" if given.keep else folder
                steps, fixed_steps, each, exits, digests = measure(system, seed, given, folder)
            found += each
            bits = digests and ("a fixed pool's" if len({*digests}) == 1 else "OTHER")
            is_sound &= not digests or (len({*digests}) == 1 and not exits)
            print(
                f"{system}, seed {seed}: {steps} steps, {steps / fixed_steps:.0%} of a fixed "
                f"pool's {fixed_steps:.1f}; {exits} restarts" + f"; {bits} bits" * bool(bits),
                flush=True,
            )
            for cost in each if given.each else ():
                print(
                    f"{cost.change.at_s:7.1f} s  {cost.kind:24} gap {cost.gap:.2f}  retried "
                    f"{cost.retried:.2f}  replayed {cost.replayed:.2f}  {cost.change.machines}"
                )
        print(table(found), flush=True)
    sys.exit(not is_sound)


if __name__ == "__main__":
    main()
