"""A program that counts the records of each source, in the phases that a plan gives.

Its arguments are the plan's file and the folder for its marks. A record's text is its source's
number and its own.
"""

import json
import os
import sys
import time
import zlib
from pathlib import Path

import numpy as np

import samestep

plan, marks = json.loads(Path(sys.argv[1]).read_text()), Path(sys.argv[2])
sizes = plan["sizes"]
state = {
    "counts": np.zeros((len(sizes), max(sizes)), np.int64),
    "weights": np.ones(16),
    "ballast": np.ones(plan["ballast"], np.float32),
}


def load(part):
    places = np.array([record.split() for record in part.records]).astype(int)
    return {"places": places, "noise": np.random.random(16)}


def gradient(part):
    time.sleep(0.01)
    loaded = part.prepared if plan["prepare"] else load(part)
    counts = np.zeros_like(state["counts"])
    np.add.at(counts, tuple(loaded["places"].T), 1)
    grad = np.sin(state["weights"] * loaded["places"].sum() + loaded["noise"])
    return {"counts": counts, "grad": grad}


phases = [(first, plan["corpus"] + name) for first, name, _ in plan["phases"]]
batches = [(first, batch) for first, _, batch in plan["phases"]]
settings = {"steps": plan["steps"], "slots": 6, "balance": plan["balance"]}
with (
    samestep.join(phases, seed=1, global_batch=batches, state=state, **settings) as job,
    (marks / f"{os.getpid()}.jsonl").open("a", buffering=1) as record,
):
    preparing = {"prepare": load, "preparers": 1} if plan["prepare"] else {}
    for step, total in job.map_reduce(gradient, **preparing):
        state["counts"] += total["counts"]
        state["weights"] -= 0.1 * total["grad"]
        state["ballast"][step.number :: 1009] += state["weights"][0]
        step.metrics["loss"] = state["weights"][0]
        if step.number % 17 == 5:
            job.checkpoint("best")
        spreads = [int(np.ptp(row[:n])) for row, n in zip(state["counts"], sizes, strict=True)]
        seen = [spreads, zlib.crc32(state["counts"]), zlib.crc32(state["weights"])]
        print(json.dumps([step.number, seen]), file=record)
