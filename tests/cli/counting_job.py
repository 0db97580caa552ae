"""A job that adds up its record ids, with switches that let a test steer it."""

import argparse
import os
import sys
import time
from pathlib import Path

import numpy as np

import samestep

parser = argparse.ArgumentParser()
parser.add_argument("--steps", type=int, default=20)
parser.add_argument("--seed", type=int, default=7)
parser.add_argument("--gate", type=Path, help="step 10 waits until this file exists")
parser.add_argument("--crash", action="store_true")
args, rest = parser.parse_known_args()

state = {"total": np.zeros(1, np.int64)}


def add(part):
    if args.crash:
        raise ZeroDivisionError("[bold]planted[/bold]")
    return {"ids": part.ids.sum()}


manifest = samestep.Manifest.from_counts([150, 0, 10])
with samestep.join(
    manifest, seed=args.seed, global_batch=8, steps=args.steps, slots=4, state=state
) as job:
    for step, total in job.map_reduce(add):
        state["total"] += total["ids"]
        if args.steps > 1000:
            time.sleep(0.02)
        while step.number == 9 and args.gate and not args.gate.exists():
            time.sleep(0.02)

place = [os.environ.get(name) for name in ("RANK", "LOCAL_RANK", "WORLD_SIZE")]
sys.stdout.write(f"total {state['total'][0]}, place {place}, rest {rest}\n")
if "SAMESTEP_SECRET" in os.environ:
    sys.exit("the secret reached a worker")
