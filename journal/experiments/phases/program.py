"""Adam with clipping on uneven tensors. Each pass logs a checksum of all the weights."""

import os
import sys
import time
import zlib

import ml_dtypes
import numpy as np

import samestep

if "TRAPS" in os.environ:
    from sitecustomize import reach
else:

    def reach(*_):
        """A fixed pool has no traps."""


kind, copies, scale, steps = sys.argv[1], *map(int, sys.argv[2:5])
dtype, bits = (ml_dtypes.bfloat16, np.uint16) if kind == "bfloat16" else (np.float32, np.uint32)
sizes = {"table": 1_200_003 * scale, "big": 300_001 * scale, "whole": 90_000, "thawed": 50_000}
sizes |= {f"small{i}": 3**i for i in range(10)} | {f"rare{i}": 70_001 * scale for i in range(6)}
noise = np.random.default_rng(1).standard_normal(sizes["table"] + 4096, np.float32).astype(dtype)
weights = {name: noise[:size].copy() for name, size in sizes.items()}


def first(piece):
    master = piece.weights.astype(np.float32)
    return {"master": master, "m": np.zeros_like(master), "v": np.zeros_like(master)}


rounds = kind == "bfloat16"
adam = samestep.Sharded(
    weights, first, whole=["whole"], frozen=["thawed"], copies=copies, round_sums=rounds
)


def gradient(name, draws, start=0, stop=None):
    """It depends on the records and on every weight's last bits."""
    own, at = weights[name][start:stop].view(bits), int(draws.integers(4096))
    return (noise[at : at + len(own)].view(bits) ^ (own & 15)).view(dtype)


def body(step):
    for part in step.parts:
        draws = np.random.default_rng([step.number, *map(int, part.ids)])
        for name, size in sizes.items():
            if name == "table":
                start = int(draws.integers(size)) * (part.slot % 4 != 0)
                stop = start + size // 9 if start else None
                adam.contribute(part, name, gradient(name, draws, start, stop), start=start)
                reach("replay" if getattr(step, "_replayed", False) else "slots", step.number)
            elif name.startswith("rare") and draws.random() > 0.03:
                continue
            elif name != "thawed" or step.number > 20:
                adam.contribute(part, name, gradient(name, draws))
        adam.finish(part)
        time.sleep(0.03)
    clip = np.float32(min(1, 1000 / adam.norm(step)))

    def update(piece):
        state, grad = piece.state, piece.sum.astype(np.float32) * clip
        state["m"] += 0.1 * (grad - state["m"])
        state["v"] += 0.01 * (grad * grad - state["v"])
        state["master"] -= 1e-3 * state["m"] / (np.sqrt(state["v"]) + 1e-6)
        piece.weights[...] = state["master"]

    adam.update(step, update)


data, state = samestep.Manifest.from_counts([1009]), {"weights": weights, "adam": adam}
layout = {
    "global_batch": 26,
    "slots": 13,
    "steps": steps,
    "balance": "UNBALANCED" not in os.environ,
}
with samestep.join(data, seed=3, state=state, **layout) as job:
    for step, _ in job.steps(body):
        total = sum(zlib.crc32(each.view(np.uint8)) for each in weights.values())
        with open(os.environ["PASSES"], "a") as file:
            print(step.number, total, os.getenv("MACHINE"), file=file)
