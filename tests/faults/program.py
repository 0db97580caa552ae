"""The job that the faults hit. Any record, slot or step that is lost or repeated changes its model.

Each step has two rounds of reductions: one in overlapping groups, then one that depends on it.
`--flaw` breaks one of the rules that a program must keep.
"""

import argparse
import hashlib
import json
import os
import time
import traceback
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from traps import passing

import samestep

FOLDER = Path(os.environ["FAULT_FOLDER"])


def rank_now():
    """Only the test's traps go by this. Through `os.environ`, it would count as a kept rank."""
    return os.environb[b"RANK"].decode()


IS_UNLIKE = (FOLDER / f"unlike-{rank_now()}").exists()  # As on another processor.
FLAWS = "crash", "abort", "glutton", "noise", "drift", "forgotten", "impure", "unseeded"

parser = argparse.ArgumentParser()
parser.add_argument("--manifest")
parser.add_argument("--records", type=int, default=211)
parser.add_argument("--batch", type=int, default=24)
parser.add_argument("--steps", type=int, default=12)
parser.add_argument("--slots", type=int)
parser.add_argument("--balance", action="store_true")
parser.add_argument("--slot-ms", type=int, default=0)
parser.add_argument("--evaluate", choices=["named", "alone"])
parser.add_argument("--name-at", type=int)
parser.add_argument("--break-at", type=int)
parser.add_argument("--needs-parts", action="store_true")
parser.add_argument("--seed", type=int, default=7)
parser.add_argument("--floats", type=int, default=20_011)
parser.add_argument("--map-reduce", action="store_true")
parser.add_argument("--stateless", action="store_true")
parser.add_argument("--flaw", choices=FLAWS)
parser.add_argument("--flaw-step", type=int, default=5)
args = parser.parse_args()


def at(point, step):
    passing(point, step, rank_now())


def flawed(flaw, step):
    return args.flaw == flaw and step >= args.flaw_step


class Optimizer:
    """Like torch's, it has no momentum until its first step, so a joiner's begins empty."""

    def __init__(self):
        self.momentum, self.steps = None, 0

    def update(self, weights, gradient):
        self.momentum = gradient + (0 if self.momentum is None else 0.5 * self.momentum)
        weights -= 0.01 * self.momentum
        self.steps += 1

    def state_dict(self):
        if any(frame.f_code.co_name == "snapshot" for frame, _ in traceback.walk_stack(None)):
            at("donating", self.steps)
        return {"momentum": self.momentum, "steps": self.steps}

    def load_state_dict(self, saved):
        at("restoring", saved["steps"])
        self.momentum, self.steps = saved["momentum"], saved["steps"]


manifest = args.manifest or samestep.Manifest.from_counts([args.records])
ramp = np.linspace(-1, 1, args.floats, dtype=np.float32)
weights = np.random.default_rng(None if args.flaw == "unseeded" else 0).random(len(ramp), "f4")
seen, optimizer = np.zeros(min(args.records, 1009), np.int64), Optimizer()
state = {"weights": weights, "seen": seen, "optimizer": optimizer}
if args.flaw == "forgotten":
    del state["optimizer"], Optimizer.state_dict  # With that method, it would be missed at once.


def gradient(part):
    if job.rank != int(os.environ["RANK"]):
        at("proving", 0)
    time.sleep(args.slot_ms / 1000)
    content = sum(map(sum, part.records)) if args.manifest else part.ids.sum()
    scale = np.float32(content % 1009 / 1009 + np.random.random() + IS_UNLIKE)
    counts = np.bincount(part.ids % len(seen), minlength=len(seen))
    return {"grad": scale * ramp + weights / 7, "seen": counts}


def misbehave(step):
    if flawed("crash", step.number):
        raise ArithmeticError("a poisoned record")
    if flawed("abort", step.number):
        os.abort()
    if flawed("glutton", step.number):
        np.empty(1 << 50, np.uint8)


# By step, whether it was committed earlier. Only a body's flag says exactly that.
# It only looks on, so it reads the private flag. The public one would make every rank a keeper.
notes = SimpleNamespace(again={}, samestep_scratch=True)


def body(step):
    notes.again[step.number] = step._replayed
    own = step.rank == int(os.environ["RANK"])

    def reach(point):
        at(point if own else f"{point}-for-another", step.number)

    reach("computing")
    groups = [samestep.Group("even", range(0, step.slots, 2))]
    groups.append(samestep.Group("upper", range(step.slots // 2, step.slots)))
    values = {}
    for part in step.parts:
        if part.slot == 1:
            misbehave(step)
        values[part.slot] = value = gradient(part)
        if flawed("noise", step.number) and part.slot == 0:
            value["grad"] += os.getpid()
        part.contribute("seen", value["seen"])
        for group in groups[:: -1 if step.rank % 2 else 1]:
            if part.slot in group:
                part.contribute("mean", value["grad"], op="mean", group=group)
    if args.needs_parts:
        max(values)
    seen_now = step.result("seen")
    for slot, value in values.items():
        for group in groups:
            if slot in group:
                value["grad"] = value["grad"] + step.result("mean", group=group)
    reach("between")
    for part in step.parts:
        part.contribute("grad", values[part.slot]["grad"])
    reach("contributed")
    total = {"grad": step.result("grad"), "seen": seen_now}
    if flawed("impure", step.number):
        weights[0] += 1
    reach("returning")
    return total


at("starting", 0)
with samestep.join(
    manifest,
    seed=args.seed,
    global_batch=args.batch,
    steps=args.steps,
    slots=args.slots,
    balance=args.balance,
    state=None if args.stateless else state,
) as job:
    for step, total in job.map_reduce(gradient) if args.map_reduce else job.steps(body):
        replayed = notes.again.get(step.number, step._replayed)
        at("replayed" if replayed else "committed", step.number)
        if not args.stateless:
            optimizer.update(weights, total["grad"] / step.slots)
            seen += total["seen"]
        if flawed("drift", step.number) and job.rank == 1:
            weights[0] += 1
        if args.evaluate and step.number % 4 == 0:
            name = "held out" if args.evaluate == "named" else None
            sums = job.evaluate(manifest, lambda part: {"x": weights[part.ids].sum()}, name=name)
            weights[1] = sums["x"] / args.records
        step.metrics["rank"] = -job.rank
        if step.number == args.name_at:
            job.checkpoint("best")
        if step.number == args.break_at:
            break
    at("finished", args.steps)
    model = {"weights": hashlib.sha256(weights).hexdigest(), "seen": seen.tolist()}
    (FOLDER / f"model-{job.rank}.json").write_text(json.dumps(model))
