"""A sharded job whose workers are slow in their first slot, which has the trap `compiling`."""

import hashlib
import json
import time
from functools import cache
from pathlib import Path

import numpy as np
from traps import passing

import samestep

weights = {name: np.linspace(0, 1, 50_000, dtype="f4") for name in "ab"}


@cache
def compile_once():
    passing("compiling", 0, "any")
    time.sleep(4)


def update(piece):
    piece.state["moment"] += piece.sum
    piece.weights -= piece.state["moment"] / 1000


def body(step):
    for part in step.parts:
        compile_once()
        passing("computing", step.number, step.rank)
        for name in "ab"[: 1 + step.number % 2]:
            sharded.contribute(part, name, np.sin(weights[name] * np.float32(part.ids[0])))
        sharded.finish(part)
    sharded.norm(step)
    sharded.update(step, update)


sharded = samestep.Sharded(weights, lambda x: {"moment": np.zeros_like(x.weights)}, copies=2)
data, settings = samestep.Manifest.from_counts([1000]), {"slots": 8, "steps": 40, "balance": True}
state = {"weights": weights, "moments": sharded}
passing("joining", 0, "any")
with samestep.join(data, seed=5, global_batch=8, state=state, **settings) as job:
    for step, _ in job.steps(body):
        passing("committed", step.number, job.rank)
model = {name: hashlib.sha1(values).hexdigest() for name, values in weights.items()}
Path(f"model-{job.rank}.json").write_text(json.dumps(model))
