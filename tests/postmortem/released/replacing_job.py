"""It replaces all that 32862d7 followed by reference counts, and rank 0 alone keeps some of it."""

import os

import numpy as np

import samestep


class Rate:
    def __init__(self, peak):
        self.peak, self.calls = peak, 0

    def state_dict(self):
        return {"calls": self.calls}

    def load_state_dict(self, saved):
        self.calls = saved["calls"]


anchor, inner = np.ones(2), np.ones(1)
state = {"w": anchor, "log": [np.ones(1)], "tree": {"inner": inner}, "rate": Rate(1.0)}
first = state["log"] if os.environ["RANK"] == "0" else None
manifest = samestep.Manifest.from_counts([96])
with samestep.join(manifest, seed=3, global_batch=8, slots=4, state=state) as job:
    for step, sums in job.map_reduce(lambda part: {"ids": part.ids.sum()}):
        if step.number == 1:
            state["rate"] = Rate(0.25)
        state["rate"].calls += 1
        inner += 1
        state["w"] = state["w"] / 2 + anchor + state["rate"].peak * sums["ids"]
        state["log"], state["tree"] = [state["w"][:1] + state["tree"]["inner"]], {**state["tree"]}
if job.rank == 0:
    print("model", state["log"][0].tobytes().hex(), state["rate"].calls, first[0], anchor)
