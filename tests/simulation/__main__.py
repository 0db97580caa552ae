"""Runs many seeds of a scenario, or replays one."""

import argparse
import sys
import time
from collections import Counter
from functools import partial
from multiprocessing import Pool

from .runner import SCENARIOS, run_seed
from .world import Violation


def attempt(scenario, seed):
    try:
        return run_seed(scenario, seed)
    except Violation as violation:
        print(violation, flush=True)
        return Counter(["FAILED"])


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--seeds", type=int, default=1000, help="how many to run")
    parser.add_argument("--jobs", type=int, default=4, help="how many processes to use")
    parser.add_argument("--trace", action="store_true", help="print every message and fault")
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.seeds)
    events, began = Counter(), time.monotonic()
    if options.trace:
        for seed in seeds:
            events += run_seed(options.scenario, seed, trace=True)
    else:
        with Pool(options.jobs) as pool:
            for each in pool.imap_unordered(partial(attempt, options.scenario), seeds, 10):
                events += each
    for name, count in sorted(events.items()):
        print(f"{count:12,} {name}")
    print(f"{events['FAILED']} of {len(seeds):,} seeds failed, in {time.monotonic() - began:.0f} s")
    return bool(events["FAILED"])


if __name__ == "__main__":
    sys.exit(main())
