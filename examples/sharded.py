"""The model of language_model.py, trained with Adam whose moments no machine has all of.

    python examples/prepare_corpus.py corpus
    samestep index corpus -o corpus.json
    samestep run --machines 4 --dir run examples/sharded.py

Each machine holds half of the moments. Kill one, or change their number: the weights are the same.
"""

import argparse
import hashlib

import numpy as np
from language_model import initial_weights, loss_and_gradients

import samestep

parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
parser.add_argument("--manifest", default="corpus.json")
parser.add_argument("--steps", type=int, default=400)
args = parser.parse_args()


def first(piece):
    return {"m": np.zeros_like(piece.weights), "v": np.zeros_like(piece.weights)}


def step_function(step):
    for part in step.parts:
        found = loss_and_gradients(weights, part.records) if len(part.ids) else {}
        part.contribute("loss", np.array([found.get("loss", 0), found.get("bytes", 0)], float))
        for name in found.keys() & weights.keys():
            moments.contribute(part, name, found[name])
    loss, count = map(float, step.result("loss"))
    scale = 1 / max(count, moments.norm(step))  # The mean gradient, clipped to a norm of 1.
    rate = 0.003 * (1 - 0.99 ** (step.number + 1)) ** 0.5 / (1 - 0.9 ** (step.number + 1))

    def adam(piece):
        gradient, m, v = piece.sum * scale, piece.state["m"], piece.state["v"]
        m += 0.1 * (gradient - m)
        v += 0.01 * (gradient * gradient - v)
        piece.weights -= rate * m / (np.sqrt(v) + 1e-8)

    moments.update(step, adam)
    return loss / count


weights = initial_weights()
moments = samestep.Sharded(weights, first, copies=2)
state = {"weights": weights, "moments": moments}
with samestep.join(
    args.manifest, seed=7, global_batch=192, steps=args.steps, slots=8, state=state
) as job:
    for step, loss in job.steps(step_function):
        if job.rank == 0 and (step.number % 100 == 0 or step.number == args.steps - 1):
            print(f"step {step.number:5}  loss {loss:.4f}")
    if job.rank == 0:
        data = b"".join(array.tobytes() for array in weights.values())
        print(f"weights {hashlib.sha256(data).hexdigest()[:16]}")
