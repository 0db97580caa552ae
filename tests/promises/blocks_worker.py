"""A state of several blocks, half of which never change."""

import time

import numpy as np

import samestep

NAMED_AT = 9


def state_at(step):
    random = np.random.default_rng(0)
    state = {name: random.integers(1 << 40, size=1 << 19) for name in ("f", "w", "g", "x")}
    return state | {name: state[name] + 4 * step for name in "wx"}


def function(part):
    return {"count": len(part.ids)}


if __name__ == "__main__":
    state, data = state_at(0), samestep.Manifest.from_counts([10**6])
    with samestep.join(data, seed=1, global_batch=4, slots=4, state=state) as job:
        for step, total in job.map_reduce(function):
            state["w"] += total["count"]
            state["x"] += total["count"]
            if step.number + 1 == NAMED_AT:
                job.checkpoint("named")
            time.sleep(0.05)
