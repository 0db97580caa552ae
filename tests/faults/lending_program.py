"""A sharded job with large weights and hardly anything else. Before step s, each weight is s more
than it began. `--shifts` has its step function move the weights, and put them back at its end.

It passes the trap `naming` before a loan, `lending` whenever its agent reads a block, and `missed`
if that had changed.
"""

import argparse
import hashlib
import json
from pathlib import Path

import numpy as np
from traps import passing

import samestep
from samestep.state.lent_blocks import LentBlocks

parser = argparse.ArgumentParser()
parser.add_argument("--tensors", type=int, default=5)
parser.add_argument("--trained", type=int, default=5)
parser.add_argument("--balance", action="store_true")
parser.add_argument("--shifts", action="store_true")
options = parser.parse_args()

weights = {f"w{n}": np.arange(2 << 20, dtype="f4") + 20 * n for n in range(options.tensors)}
trained = list(weights)[-options.trained :]
done = [0]


def name(self, *arguments, real=LentBlocks.__init__):
    passing("naming", done[0], job.rank)
    real(self, *arguments)


def copy(self, index, into, real=LentBlocks.copy):
    passing("lending", done[0], job.rank)
    if not (is_right := real(self, index, into)):
        passing("missed", done[0], job.rank)
    return is_right


def shift(by):
    for values in weights.values() if options.shifts else ():
        values += by


def update(piece):
    piece.weights += 1
    piece.state["count"] += 1


def body(step):
    shift(1000)
    try:
        for part in step.parts:
            passing("computing", step.number, step.rank)
            for name in trained:
                sharded.contribute(part, name, np.ones(1, "f4"))
            sharded.finish(part)
            passing("computed", step.number, step.rank)
        sharded.norm(step)
    finally:
        shift(-1000)
    sharded.update(step, update)
    passing("returning", step.number, step.rank)


LentBlocks.__init__, LentBlocks.copy = name, copy
sharded = samestep.Sharded(weights, lambda _: {"count": np.zeros((), "i8")}, copies=2)
data, state = samestep.Manifest.from_counts([1000]), {"w": weights, "s": sharded, "done": done}
settings = {"slots": 6, "steps": 9, "balance": options.balance}
passing("joining", 0, "any")
with samestep.join(data, seed=5, global_batch=6, state=state, **settings) as job:
    for step, _ in job.steps(body):
        done[0] += 1
        for name in weights.keys() - trained:  # Or a new worker would have these already.
            weights[name] += 1
        passing("committed", step.number, job.rank)
model = {name: hashlib.sha1(values).hexdigest() for name, values in weights.items()}
Path(f"model-{job.rank}.json").write_text(json.dumps(model))
