"""A step of thousands of keys, each of which is a reduction of its own."""

import argparse
import os

import numpy as np
from traps import passing

import samestep

parser = argparse.ArgumentParser()
parser.add_argument("--keys", type=int, default=2000)
parser.add_argument("--long", action="store_true")
parser.add_argument("--mistake", choices=["skip", "reshape", "two-groups"])
args = parser.parse_args()
keys = [str(number).rjust(1000 * args.long, "\N{KEY}") for number in range(args.keys)]


def body(step):
    (part,) = step.parts
    mistake = args.mistake if part.slot else None
    for key in keys[: 1 if mistake == "skip" else None]:
        if args.long:
            part.contribute(key, np.ones(2))
        else:
            part.gather(key, np.ones(1 + (mistake == "reshape" and key == keys[-1])))
    if args.mistake == "two-groups":
        part.contribute("k", 1, group=samestep.Group("g", [part.slot]))
    if not args.mistake:
        assert all(step.result(key).sum() == step.slots * (1 + args.long) for key in keys)
    passing("returning", step.number, os.environ["RANK"])


manifest = samestep.Manifest.from_counts([100])
with samestep.join(manifest, seed=1, global_batch=2, steps=1, state=None) as job:
    for _ in job.steps(body):
        pass
