"""What uneven work costs, with and without `balance`, against the same work shared evenly.

    python benchmarks/stragglers.py

Slots sleep in place of computing, so the figures do not depend on the number of cores.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
import time

import numpy as np

WORKERS, SLOT_S, STEPS, WARM_STEPS, SLOW_RANK, SLOWNESS = 8, 0.02, 45, 25, 3, 4
CASES = {"slow rank": 0.0, "log-normal 0.5": 0.5, "log-normal 1": 1.0}


def slot_seconds(case, step, slot):
    sigma = CASES[case]
    return SLOT_S * np.random.default_rng((step, slot)).lognormal(-(sigma**2) / 2, sigma)


def even_seconds(case, step, slots):
    speed = WORKERS - (1 - 1 / SLOWNESS) * (case == "slow rank")
    return sum(slot_seconds(case, step, slot) for slot in range(slots)) / speed


def work(case, slots, balance):
    import samestep

    state = {"step": 0, "weights": np.zeros(1 << 18, np.float32)}
    factor = SLOWNESS if case == "slow rank" and int(os.environ["RANK"]) == SLOW_RANK else 1

    def gradient(part):
        time.sleep(factor * slot_seconds(case, state["step"], part.slot))
        return {"grad": state["weights"] + np.float32(part.ids.sum() % 7)}

    data, ratios, last = samestep.Manifest.from_counts([STEPS * slots]), [], 0.0
    options = {"global_batch": slots, "slots": slots, "balance": balance}
    with samestep.join(data, seed=1, state=state, **options) as job:
        for step, total in job.map_reduce(gradient):
            took, last = time.perf_counter() - last, time.perf_counter()
            state["weights"] += total["grad"] / 1e4
            state["step"] += 1
            if job.rank == 0:
                ratios.append((step.number, took))
    if job.rank == 0:
        ratios = [took / even_seconds(case, n, slots) for n, took in ratios[WARM_STEPS:]]
        print(f"{statistics.mean(ratios):.2f}")


def measure(case, slots, machines, balance):
    with tempfile.TemporaryDirectory() as folder:
        layout = f"--machines={machines}", f"--workers={WORKERS // machines}", f"--dir={folder}"
        arguments = f"--case={case}", f"--slots={slots}", *["--balance"] * balance
        command = sys.executable, "-m", "samestep", "run", *layout, __file__, *arguments
        out = subprocess.run(command, check=True, capture_output=True, text=True).stdout.split()
    return out[2], out[-1]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slots", type=int, nargs="+", default=[32, 64, 128])
    parser.add_argument("--machines", type=int, nargs="+", default=[1, 2, 8])
    parser.add_argument("--case", choices=CASES, help=argparse.SUPPRESS)
    parser.add_argument("--balance", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.case:
        return work(args.case, args.slots[0], args.balance)
    print("| Work | Machines | Slots | Fixed | With `balance` |\n| --- | --- | --- | --- | --- |")
    for case in CASES:
        for machines in args.machines:
            for slots in args.slots:
                fixed, balanced = (measure(case, slots, machines, on) for on in (False, True))
                if fixed[1] != balanced[1]:
                    sys.exit(f"{case}: the digests differ")
                print(f"| {case} | {machines} | {slots} | {fixed[0]} | {balanced[0]} |", flush=True)


if __name__ == "__main__":
    main()
