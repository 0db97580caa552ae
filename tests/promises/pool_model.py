"""A pool's model, as pure functions that its workers call, and their serial run.

Its tensors have uneven sizes and four dtypes. Some slots give one nothing, or only a window.
"""

import functools
import random
from typing import NamedTuple

import ml_dtypes
import numpy as np

import samestep

from . import reference, workload
from .records import fingerprint

BATCH = 211
THAWS_AT = 9
TENSORS = {
    "large": (ml_dtypes.bfloat16, (150_001,)),
    "plain": (np.float32, (60_000,)),
    "sparse": (np.float32, (40_000,)),
    "half": (np.float16, (17_000,)),
    "bias": (np.float32, (7,)),
    "double": (np.float64, (900,)),
    "whole": (ml_dtypes.bfloat16, (130, 190)),
    "frozen": (np.float32, (20_000,)),
}


class Step(NamedTuple):
    step: reference.Step
    before: dict  # By tensor, its weights and its state.
    sums: dict
    after: dict


@functools.cache
def noise():
    rng = np.random.default_rng(0)
    return (rng.standard_normal(1 << 18) * 2.0 ** rng.integers(-6, 3, 1 << 18)).astype(np.float32)


def layout(scale):
    return {
        name: (dtype, (shape[0] * scale,) if len(shape) == 1 else shape)
        for name, (dtype, shape) in TENSORS.items()
    }


def initial_weights(scale):
    return {
        name: np.resize(noise()[:-1].astype(dtype), shape).copy()  # No two pieces are alike.
        for name, (dtype, shape) in layout(scale).items()
    }


def first(weights):
    zeros = np.zeros(weights.shape, np.float32)
    return {"master": weights.astype(np.float32), "moment": zeros, "updates": zeros.astype("u1")}


def gradients(seen, step, slot, ids, scale):
    """(name, start, values) for each window. `seen` is the fingerprint of all the weights."""
    rng = random.Random(f"{seen} {step} {slot} {ids}")
    for name, (dtype, shape) in layout(scale).items():
        start, stop = 0, int(np.prod(shape))
        if not ids or (name == "frozen" and step < THAWS_AT):
            continue
        if name == "sparse":
            if step % 5 == 3 or rng.random() < 0.6:
                continue
            start, stop = sorted(rng.sample(range(stop), 2))
        values = noise()[rng.randrange(100_000) :][: stop - start].astype(dtype)
        values = np.resize(values, stop - start)
        middle = rng.randrange(1, len(values)) if name == "large" else 0
        yield name, start + middle, values[middle:]
        if middle:
            yield name, start, values[:middle]


def dense(windows, scale):
    """Every tensor's gradient, with zeros for what was left out."""
    full = {name: np.zeros(shape, dtype) for name, (dtype, shape) in layout(scale).items()}
    for name, start, values in windows:
        full[name].reshape(-1)[start : start + len(values)] = values
    return full


def update(name, weights, total, state):
    state["moment"] *= 0.75
    state["moment"] += (total[::-1] if name == "whole" else total).astype(np.float32)
    state["master"] -= np.float32(0.003) * state["moment"]
    state["updates"] += 1
    weights[...] = state["master"]


def add(values, round_sums):
    dtype = values[0].dtype
    wide = np.float64 if dtype == np.float64 else np.float32

    def node(left, right):
        total = left.astype(wide, copy=False) + right.astype(wide, copy=False)
        return total.astype(dtype) if round_sums else total

    return reference.pairwise(values, node).astype(dtype)


def everything(tensors):
    """The fingerprint of weights and state. A tensor with no update counts by its weights."""
    return fingerprint(
        {
            name: held if np.any(held.get("updates", 0)) else held["weights"]
            for name, held in tensors.items()
        }
    )


def run(spec, steps):
    data = samestep.Manifest.from_counts([workload.RECORDS])
    order = samestep.Order(data, seed=spec.seed, global_batch=BATCH)
    tensors = {name: {"weights": x} | first(x) for name, x in initial_weights(spec.scale).items()}
    consumed = 0
    for step in range(steps):
        epoch, position = divmod(consumed, workload.RECORDS)
        consumed += (size := min(BATCH, workload.RECORDS - position))
        ids = reference.cut(order.ids(step, 0, 1), spec.slots)
        seen = fingerprint({name: held["weights"] for name, held in tensors.items()})
        windows = [list(gradients(seen, step, slot, x, spec.scale)) for slot, x in enumerate(ids)]
        given = {name for slot in windows for name, _, _ in slot} if spec.copies else TENSORS
        leaves, before = [dense(slot, spec.scale) for slot in windows], tensors
        sums = {name: add([leaf[name] for leaf in leaves], spec.round_sums) for name in given}
        del windows, leaves  # With a large model, each takes a gigabyte.
        tensors = {name: {k: x.copy() for k, x in held.items()} for name, held in before.items()}
        for name, total in sums.items():
            update(name, tensors[name]["weights"], total, tensors[name])
        after = fingerprint({name: held["weights"] for name, held in tensors.items()})
        value = str(sum(map(sum, ids)))
        results = {} if spec.copies else {name: fingerprint(x) for name, x in sums.items()}
        facts = epoch, size, ids, seen, {}, results, value, after, None, 0
        yield Step(reference.Step(*facts), before, sums, tensors)
