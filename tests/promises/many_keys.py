"""A `map_reduce` program with hundreds of keys, and the serial run that it must equal.

Keys come in a new order from every call, change from step to step, and lie on both sides of the
size below which they travel together. The program strikes its own processes, once for each fault.
"""

import os
import random
import signal
import sys
from pathlib import Path

import ml_dtypes
import numpy as np

import samestep

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from promises import records, reference, workload
from promises.records import fingerprint

STEPS, SLOTS, SEED = 30, 7, 5
DATA = samestep.Manifest.from_counts([101, 0, 110])
RAMP = [(0, 3), (4, 20)]  # The first size leaves slots empty.
DTYPES = [np.float64, np.float32, np.float16, ml_dtypes.bfloat16, *workload.INTEGERS]
SHAPES = [(), (0,), (1,), (37,), (3, 5), (129, 33)]
FAULTS = {
    ("function", 2): ("worker", signal.SIGKILL),
    ("function", 6): ("agent", signal.SIGKILL),
    ("loop", 9): ("worker", signal.SIGKILL),
    ("function", 14): ("worker", signal.SIGSTOP),
    ("loop", 20): ("agent", signal.SIGKILL),
    ("function", 29): ("worker", signal.SIGKILL),
}


def plan(step):
    """Three steps in a row share their keys, and then the same names get other types."""
    rng = random.Random(step // 3)
    kinds = [(rng.choice(DTYPES), rng.choice(SHAPES)) for _ in range(rng.randint(200, 300))]
    kinds += [(np.float32, (2**19 + rng.choice([-1, 0, 1]),)) for _ in range(rng.randrange(4))]
    everyone = tuple(range(SLOTS))
    return [workload.Reduction(f"k{i}", "sum", None, everyone, *k) for i, k in enumerate(kinds)]


def contributions(chain, step, ids):
    key = f"{chain} {step} {ids}"
    return {r.key: workload.contribution(r, key, len(ids), []) for r in plan(step)}


def serial_totals():
    """The fingerprint of each step's total, which is also the state after it."""
    order, chain = samestep.Order(DATA, seed=SEED, global_batch=RAMP), ""
    for step in range(STEPS):
        cuts = reference.cut(order.ids(step, 0, 1), SLOTS)
        parts = [contributions(chain, step, ids) for ids in cuts if ids]
        chain = fingerprint(
            {r.key: reference.reduce(r, [part[r.key] for part in parts]) for r in plan(step)}
        )
        yield chain


def strike(place, step):
    if (place, step) not in FAULTS:
        return
    try:
        Path(f"struck-{place}-{step}").touch(exist_ok=False)
    except FileExistsError:
        return
    victim, number = FAULTS[place, step]
    os.kill(os.getpid() if victim == "worker" else os.getppid(), number)


def main():
    record, whim = records.Recorder("records", "worker"), random.Random()
    state, lent, kept = {"chain": "", "step": 0}, [], []

    def function(part):
        while lent:
            lent.pop()[...] = 1
        values = contributions(state["chain"], state["step"], part.ids.tolist())
        for key, value in values.items():
            if value.ndim == 2 and whim.random() < 0.5:
                values[key] = np.asfortranarray(value)
        lent.extend(values.values())
        strike("function", state["step"])
        return dict(whim.sample(list(values.items()), len(values)))

    settings = {"seed": SEED, "global_batch": RAMP, "steps": STEPS, "slots": SLOTS}
    with samestep.join(DATA, state=state, **settings) as job:
        for step, total in job.map_reduce(function):
            strike("loop", step.number)
            state.update(chain=fingerprint(dict(total)), step=step.number + 1)
            kept = [*kept[-3:], (step.number, dict(total))]
            for number, value in (kept[0], kept[-1]):
                record(records.Got(number, "total", fingerprint(value)))
        record(records.Ended(STEPS, state["chain"]))


if __name__ == "__main__":
    main()
