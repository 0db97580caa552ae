"""Adam with sharded state, or with `--plain` the same arithmetic with none of `Sharded`'s code.

It has tensors of very uneven sizes: one that comes in windows of which most are left out, one of
bfloat16 with master weights, one that is updated whole, one that only some steps use, and one that
none does. Its traps are those of program.py, and `building`, `trying` and `writing` in the update.
A machine has any free worker build a piece or try its update, so those points name its first rank.
At `applying`, some pieces have their new weights and others do not.
New weights are coded as on slow links, unless it has `--fast`.
"""

import argparse
import hashlib
import json
import math
import os
import sys
from pathlib import Path

import ml_dtypes
import numpy as np
from traps import passing

import samestep
from samestep.core.messages.shards import PieceDone
from samestep.worker.sharded import differences, hands
from samestep.worker.sharded.holder import Holder
from samestep.worker.sharded.weights import Weights

parser = argparse.ArgumentParser()
parser.add_argument("--slots", type=int, default=7)
parser.add_argument("--steps", type=int, default=10)
parser.add_argument("--copies", type=int, default=3)
parser.add_argument("--named", type=int)
parser.add_argument("--plain", action="store_true")
parser.add_argument("--balance", action="store_true")
parser.add_argument("--round-sums", action="store_true")
parser.add_argument("--finish", action="store_true")
parser.add_argument("--narrow", action="store_true", help="odd steps touch one row of the table")
parser.add_argument("--fast", action="store_true")
parser.add_argument("--hands", type=int, default=1, help="as if its pieces were long")
parser.add_argument("--unchecked", action="store_true", help="plants a bug: any base will do")
parser.add_argument("--coded", action="store_true", help="decode nothing before the commit")
options = parser.parse_args()

SHAPES = {"table": (900, 64), "bias": (7,), "wide": (70_001,), "half": (300, 111), "scale": ()}
SHAPES |= {"matrix": (400, 700), "rare": (20_000,), "frozen": (40_000,), "empty": (0, 3)}
first_draws = np.random.default_rng(0)
weights = {
    name: first_draws.normal(size=shape).astype(ml_dtypes.bfloat16 if name == "half" else "f4")
    for name, shape in SHAPES.items()
}


def windows(step, part):
    """The name, start and values of each of a part's gradients."""
    draws = np.random.default_rng([part.seed, *part.ids])
    for row in np.unique(part.ids * 37 % (1 if options.narrow and step % 2 else 900)):
        yield "table", int(row) * 64, weights["table"][row] - np.float32(draws.normal())
    for name in ["bias", "wide", "half", "scale", "matrix"] + ["rare"] * (step % 3 == part.slot):
        target = draws.standard_normal(SHAPES[name], np.float32) * np.float32(10.0**-part.slot)
        if (step, name) != (4, "rare"):
            yield name, 0, np.asarray(weights[name] * target).astype(weights[name].dtype)


def first_state(values):
    zeros, master = np.zeros(values.shape, np.float32), values.astype(np.float32)
    return {"m": zeros, "v": zeros.copy(), "master": master, "count": np.zeros((), np.int64)}


def adam(name, values, state, total, scale):
    gradient = total.astype(np.float32) * np.float32(scale)
    state["count"] += 1
    state["m"] = np.float32(0.9) * state["m"] + gradient
    state["v"] *= np.float32(0.99)
    state["v"] += gradient * gradient
    change = state["m"] / (np.sqrt(state["v"]) + np.float32(1e-6)) / np.float32(state["count"] + 9)
    state["master"] -= change - change[::-1, :1] if name == "matrix" else change
    values[...] = state["master"]


def first_rank():
    return job.rank - int(os.environ["LOCAL_RANK"])


def first(piece):
    passing("building", 0, first_rank())
    return first_state(piece.weights)


def is_told(what):
    return os.path.exists(f"{os.environ['FAULT_FOLDER']}/{what}.{os.getpid()}")


def count_hands(*_, is_crowded):
    passing("crowded" if is_crowded else "alone", 0, job.rank)
    return options.hands


def write(self, piece, data, real=Weights.write):
    real(self, piece, data)
    if piece == len(self.pieces) // 2:
        passing("applying", sys._getframe(1).f_locals["step"], job.rank)
        if is_told("flip"):
            weights["matrix"].view(np.uint32)[0, 0] ^= 1


def body(step):
    for part in step.parts:
        passing("computing", step.number, step.rank)
        for name, start, values in windows(step.number, part):
            moments.contribute(part, name, values, start=start)
        if part.slot % 2 or options.finish:
            moments.finish(part)
        passing("given", step.number, f"slot{part.slot}")
    norm = moments.norm(step)
    passing("contributed", step.number, step.rank)

    def update(piece):
        is_trial = sys._getframe(2).f_locals["is_trial"]
        who = first_rank() if is_trial else step.rank
        passing("trying" if is_trial else "writing", step.number, who)
        if is_trial and is_told("rot"):
            os.unlink(f"{os.environ['FAULT_FOLDER']}/rot.{os.getpid()}")
            for each in weights.values():
                each.reshape(-1).view(np.uint8)[::4096] ^= 1
        adam(piece.name, piece.weights, piece.state, piece.sum, 1 / np.float32(norm))
        passing("tried" if is_trial else "written", step.number, who)

    moments.update(step, update)
    return norm


def plain_body(step):
    for part in step.parts:
        given = {name: np.zeros_like(values) for name, values in weights.items()}
        used = dict.fromkeys(weights, 0)
        for name, start, values in windows(step.number, part):
            given[name].reshape(-1)[start : start + values.size], used[name] = values.ravel(), 1
        for name in weights:
            part.contribute(name, given[name])
            part.contribute(f"uses of {name}", used[name])
        if options.round_sums:
            part.gather("leaves", given["half"])
    sums = {name: step.result(name) for name in weights if step.result(f"uses of {name}")}
    if options.round_sums:  # NumPy rounds each sum of two bfloat16 arrays.
        nodes = list(step.result("leaves"))
        while len(nodes) > 1:
            pairs = zip(nodes[::2], nodes[1::2], strict=False)
            nodes = [left + right for left, right in pairs] + nodes[len(nodes) // 2 * 2 :]
        sums["half"] = nodes[0]
    return sums


Weights.write = write
differences.pays, hands.count_for = lambda *_: not options.fast, count_hands
if options.coded:
    Holder._decode = lambda holder, *_: holder._answer(PieceDone(0, None), None)
if options.unchecked:
    Weights.is_as_digested = lambda *_: True
if options.plain:
    moments = {name: first_state(values) for name, values in weights.items() if values.size}
else:
    cut = {"whole": ["matrix"], "copies": options.copies, "round_sums": options.round_sums}
    moments = samestep.Sharded(weights, first, **cut)
data = samestep.Manifest.from_counts([1000])
state = {"weights": weights, "moments": moments, "norms": []}
settings = {"slots": options.slots, "steps": options.steps, "balance": options.balance}
with samestep.join(data, seed=5, global_batch=20, state=state, **settings) as job:
    for step, norm in job.steps(plain_body if options.plain else body):
        passing("committed", step.number, job.rank)
        if options.plain:
            sums = norm
            norm = math.sqrt(sum(np.square(x.astype(np.float64)).sum() for x in sums.values()))
            for name, total in sums.items():
                adam(name, weights[name], moments[name], total, 1 / np.float32(norm))
        state["norms"].append(float(np.float32(norm)))
        if step.number == options.named:
            job.checkpoint("best")
if options.plain and not job.rank:
    flat = {f"{name}.{key}": x for name, each in moments.items() for key, x in each.items()}
    np.savez("moments.npz", **flat)
model = {name: hashlib.sha1(values.tobytes()).hexdigest() for name, values in weights.items()}
Path(f"model-{job.rank}.json").write_text(json.dumps(model | {"norms": state["norms"]}))
