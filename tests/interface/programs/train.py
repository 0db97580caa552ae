"""Two epochs over a prime number of records. Every rank checks every sum, and the ids."""

import sys

import numpy as np
from reference import assert_same, reduce, values

import samestep

RECORDS, SIZE = 101, 70_001
slots = int(sys.argv[1]) or None
state = {"weights": np.zeros(SIZE, np.float32), "seen": np.zeros(RECORDS, np.int64)}
manifest = samestep.Manifest.from_counts([60, 0, 41])
order = samestep.Order(manifest, seed=7, global_batch=[(0, 24), (2, 50)], slots=slots)


def gradient(part):
    return {
        "grad": values(int(part.ids[0]), part.slot, SIZE, np.float32),
        "seen": np.bincount(part.ids, minlength=RECORDS),
        "drawn": np.random.random(),
    }


with samestep.join(
    manifest, seed=7, global_batch=order.batches, state=state, epochs=2, slots=slots
) as job:
    for step, total in job.map_reduce(gradient):
        ids = [order.slot_ids(step.number, slot, step.slots) for slot in range(step.slots)]
        parts = [values(int(i[0]), slot, SIZE, np.float32) for slot, i in enumerate(ids) if len(i)]
        assert_same(total["grad"], reduce(parts), step.number)
        state["weights"][6:] -= total["grad"][6:]
        state["seen"] += total["seen"]
        assert step.epoch <= state["seen"].min() <= state["seen"].max() == step.epoch + 1
assert (state["seen"] == 2).all()
