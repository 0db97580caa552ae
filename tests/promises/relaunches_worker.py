"""A program that notes each part that it is given, and each pass that it begins and ends.

Its argument is the file of this launch's plan. A fork's own rerun has no MARKS, and notes nothing.
"""

import json
import os
import sys
import time
from pathlib import Path

import numpy as np

import samestep

plan, marks = json.loads(Path(sys.argv[1]).read_text()), os.environ.get("MARKS")
state = {"weights": np.ones(4)}


def note(*row):
    if marks:
        with open(f"{marks}/{os.getpid()}.jsonl", "a") as file:
            print(json.dumps([time.time(), *row]), file=file)


def is_first(event):
    if not marks:
        return False
    try:
        os.close(os.open(f"{marks}/{event}", os.O_CREAT | os.O_EXCL))
    except FileExistsError:
        return False
    return True


def body(step):
    for part in step.parts:
        time.sleep(0.005)
        note("part", step.number, part.slot, part.ids.tolist())
        if plan["sums"]:
            part.contribute("grad", np.sin(state["weights"] * part.ids.sum()))
    return step.result("grad") if plan["sums"] else 0


settings = {name: plan[name] for name in ("steps", "balance", "slots", "seed")}
settings |= {"global_batch": plan["batches"], "state": state if plan["sums"] else None}
with samestep.join(samestep.Manifest.from_counts([plan["records"]]), **settings) as job:
    for step, gradient in job.steps(body):
        note("began", step.number, step.rank, step.world_size)
        state["weights"] -= 0.1 * gradient
        if step.rank == step.world_size - 1:
            if step.number == plan["stumbles at"] and is_first(f"stumbled-{step.number}"):
                time.sleep(1.5)
                raise OSError("a slow upload has failed")
            if marks and os.path.exists(f"{marks}/shrinking") and step.world_size > plan["least"]:
                with job.unhurried():
                    time.sleep(6 * any(is_first(f"long-{plan['steps']}-{n}") for n in range(3)))
        note("ended", step.number, step.rank, step.world_size)
