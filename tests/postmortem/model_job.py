"""A small float model whose result depends on every record, and on their order."""

import argparse

import numpy as np

import samestep

RATE = 0.1
SCALE = 1.0

parser = argparse.ArgumentParser()
parser.add_argument("--steps", type=int, default=12)
parser.add_argument("--stateless", action="store_true")
parser.add_argument("--unsaved", action="store_true", help="keep the weights outside `state`")
parser.add_argument("--manifest")
parser.add_argument("--poison", type=int, help="a record that crashes the program")
args = parser.parse_args()

state = {"weights": np.zeros(8, np.float32)}


def gradient(part):
    if args.poison in part.ids:
        raise ValueError("poison")
    seen = 0 if args.stateless or args.unsaved else state["weights"]
    grad = np.sin(part.ids[:, None] * np.arange(8) + seen).sum(0) + np.random.rand()
    return {"grad": (grad * SCALE).astype(np.float32), "count": len(part.ids)}


manifest = args.manifest or samestep.Manifest.from_counts([50, 0, 11])
kept = None if args.stateless or args.unsaved else state
with samestep.join(manifest, seed=3, global_batch=8, steps=args.steps, slots=4, state=kept) as job:
    for step, total in job.map_reduce(gradient):
        if not args.stateless:
            state["weights"] -= RATE * total["grad"] / total["count"]
        if job.rank == 0:
            print("ran", step.number)
if job.rank == 0:
    print("exported", state["weights"].tobytes().hex())
