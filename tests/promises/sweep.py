"""Runs each kind of check side by side, with new seeds: python -m tests.promises.sweep --seed 120

It takes about 65 core-minutes. Only a failed check keeps its folder.
"""

import argparse
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from tempfile import TemporaryDirectory

POOLS = 12  # Seeds in a row, which are every kind of pool.
PROGRAMS = "", "--unseeded", "--keepers", "", "--unseeded"  # By seed, in turn.
FIXED = "", "--followers", "--replace", "--mix layers"
AUDITS = "--audit 0.1", "--audit 1 --faulty", "--audit 0.3 --unseeded", "--audit 0.3 --keepers"
AUDITS += ("--audit 1 --faulty",)
AUDITED_POOLS = 6
AUDITED_FIXED = "--audit 0.3", "--followers --audit 0.1"
# By fault, the rule that it must break.
PLANTS = {"same-record": "once", "other-sums": "sums", "lost-piece": "pieces"}
PLANTS |= {"second-update": "pieces", "no-notice": "smooth", "all-lost": "no replay"}
PLANTS |= {"fewer-copies": "copies", "roll-back": "not lost", "flipped-bit": "blame"}
PLANTS |= {"own-first --unseeded": "first", "no-keepers --keepers": "carried"}
PLANTS |= {"no-audit --audit 1": "audit"}


def run(line):
    command = [sys.executable, "-m", *line.split()]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def holds(line):
    done = run(line)
    shown = done.stdout if done.returncode else done.stdout.splitlines()[-2]
    print(f"{'FAILED' if done.returncode else 'ok'}: {line}\n  {shown}", flush=True)
    return not done.returncode


def is_noticed(plant):
    with TemporaryDirectory() as folder:
        done = run(f"tests.promises.pool --seed 7 --seconds 1 --plant {plant} --dir {folder}/run")
    noticed = f"BROKEN: {PLANTS[plant]}," in done.stdout
    print(f"noticed: {plant}" if noticed else f"MISSED: {plant}\n{done.stdout}", flush=True)
    return noticed


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="the first")
    parser.add_argument("--seconds", type=int, default=45, help="of faults in each pool")
    parser.add_argument("--jobs", type=int, default=8, help="how many checks run at once")
    parser.add_argument("--pools", action="store_true", help="leave out the fixed clusters")
    parser.add_argument("--plants", action="store_true", help="instead, see planted faults fail")
    args = parser.parse_args()
    lines = [
        f"tests.promises.pool --seed {seed} --seconds {args.seconds} {PROGRAMS[seed % 5]}"
        for seed in range(args.seed, args.seed + POOLS)
    ]
    lines += [
        f"tests.promises.pool --seed {seed} --seconds {args.seconds} {AUDITS[seed % 5]}"
        for seed in range(args.seed + POOLS, args.seed + POOLS + AUDITED_POOLS)
    ]
    lines += [
        f"tests.promises --seed {args.seed + n} --seconds {args.seconds // 2} {kind}"
        for n, kind in enumerate(() if args.pools else FIXED + AUDITED_FIXED)
    ]
    with ThreadPoolExecutor(args.jobs) as threads:
        passed = list(threads.map(is_noticed, PLANTS) if args.plants else threads.map(holds, lines))
    print(f"{sum(passed)} of {len(passed)} checks passed.")
    sys.exit(not all(passed))


if __name__ == "__main__":
    main()
