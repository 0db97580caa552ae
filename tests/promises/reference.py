"""The job without faults: one process, serial arithmetic, written from the promises alone.

Of samestep it uses only `Order`, for a whole step's ids. The checker tests separately that
those cover each epoch once.
"""

from typing import NamedTuple

import numpy as np

import samestep

from . import workload
from .records import fingerprint


class Step(NamedTuple):
    epoch: int
    size: int
    ids: list[list[int]]  # By slot.
    state_before: str
    sent: dict[tuple[str, int], str]
    results: dict[str, str]
    value: str
    state_after: str
    evaluation: str | None
    metric: int


def cut(items, pieces):
    """Consecutive runs whose sizes differ by at most one, the larger first."""
    return [piece.tolist() for piece in np.array_split(np.asarray(items), pieces)]


def pairwise(values, combine):
    while len(values) > 1:
        pairs = [combine(values[i], values[i + 1]) for i in range(0, len(values) - 1, 2)]
        values = pairs + values[2 * len(pairs) :]
    return values[0]


@np.errstate(all="ignore")
def reduce(reduction, values):
    """The result of contributions listed by rising slot."""
    match reduction.op:
        case "barrier":
            return np.zeros(0)
        case "broadcast":
            return values[reduction.members.index(reduction.root)]
        case "gather":
            return np.stack(values)
        case "min" | "max":
            return extreme(reduction, values)
    if reduction.dtype in workload.INTEGERS:
        wide = np.uint64 if np.issubdtype(reduction.dtype, np.unsignedinteger) else np.int64
        total = pairwise([value.astype(wide) for value in values], np.add)
        return total / len(values) if reduction.op == "mean" else total
    wide = np.float64 if reduction.dtype is np.float64 else np.float32
    total = pairwise([value.astype(wide, copy=False) for value in values], np.add)
    if reduction.op == "mean":
        total = total / wide(len(values))
    return np.where(np.isnan(total), wide(np.nan), total).astype(reduction.dtype)


def extreme(reduction, values):
    """NaN wins, and -0 is less than +0."""
    stack, least = np.stack(values), reduction.op == "min"
    best = stack.min(axis=0) if least else stack.max(axis=0)
    if reduction.dtype in workload.INTEGERS:
        return best
    negative = np.signbit(stack).any(axis=0) if least else np.signbit(stack).all(axis=0)
    best = np.copysign(best.astype(np.float64), np.where(negative, -1.0, 1.0))
    return np.where(np.isnan(best), np.nan, best).astype(reduction.dtype)


def evaluate(state):
    ids, batch = list(range(workload.HELD_OUT)), workload.HELD_OUT_BATCH
    parts = [workload.measure(state, ids[start : start + batch]) for start in ids[::batch]]
    return fingerprint({key: pairwise([part[key] for part in parts], np.add) for key in parts[0]})


def run(spec, slot_counts):
    """Yields a Step for each of the given slot counts, from step 0."""
    ramp = workload.batch_ramp(spec)
    order = samestep.Order(
        samestep.Manifest.from_counts(workload.file_counts(spec)),
        seed=spec.seed,
        global_batch=ramp if len(ramp) > 1 else ramp[0][1],
    )
    state, consumed = workload.initial_state(spec), 0
    for step, slots in enumerate(slot_counts):
        epoch, position = divmod(consumed, workload.RECORDS)
        batch = [size for first, size in ramp if first <= step][-1]
        size = min(batch, workload.RECORDS - position)
        consumed += size
        ids = cut(order.ids(step, 0, 1), slots)
        keys = [workload.slot_key(state, step, slot, ids[slot]) for slot in range(slots)]
        plan = {r.name: r for wave in workload.plan(spec, step, slots) for r in wave}
        sent, results, shared = {}, {}, {}
        for name, reduction in plan.items():
            values = []
            for slot in reduction.members:
                needed = [results[n] for n in reduction.needs if slot in plan[n].members]
                values.append(workload.contribution(reduction, keys[slot], len(ids[slot]), needed))
                sent[name, slot] = fingerprint(values[-1])
            result = reduce(reduction, values)
            results[name] = fingerprint(result)
            if not reduction.group:
                shared[name] = result
        before, value = fingerprint(state), fingerprint(shared)
        workload.update(state, shared, value)
        evaluation = evaluate(state) if spec.evaluates_after(step) else None
        after, metric = fingerprint(state), workload.metric(state)
        yield Step(epoch, size, ids, before, sent, results, value, after, evaluation, metric)
