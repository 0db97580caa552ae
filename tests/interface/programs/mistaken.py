"""Rank 2 makes the mistake that is named on the command line. Every rank prints what it is told."""

import os
import sys

import numpy as np

import samestep

mistake = sys.argv[1] if os.environ["RANK"] == "2" else None
state = {"weights": np.zeros(3)}


def body(step):
    print("ran step", step.number)
    (part,) = step.parts
    wrong = mistake if step.number == 1 else None
    array = np.ones(100_000 if wrong == "shape" else 4, "f8" if wrong == "dtype" else "f4")
    group = samestep.Group("g", [2, 3] if wrong == "membership" else range(4))
    part.contribute("grad", array, op="max" if wrong == "op" else "sum", group=group)
    if wrong == "extra":
        part.contribute("extra", 1)
    part.broadcast("news", 1, root=3 if wrong == "root" else 2)
    if wrong == "twice":
        part.contribute("grad", array, group=group)
    if wrong == "unknown":
        step.result("nothing")
    if wrong == "impure":
        state["weights"] += 1
    return step.result("grad", group=group)


manifest = samestep.Manifest.from_counts([100])
try:
    with samestep.join(manifest, seed=1 + (mistake == "seed"), global_batch=8, state=state) as job:
        if sys.argv[1] == "late":
            state["weights"][:] = 5
        for step, _ in job.steps(body):
            if mistake == "typo" and step.number % 2:
                raise NameError(f"at step {step.number}")
            if mistake == "leaves":
                break
            state["weights"] += step.rank if mistake == "drift" else 1
except samestep.JobFailed as error:
    print("told:", error)
