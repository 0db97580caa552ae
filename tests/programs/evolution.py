"""Evolution strategies under `steps`, with a generator in the state and a hall of fame outside."""

import heapq

import numpy as np
import trial

import samestep


def body(step):
    for part in step.parts:
        noise = np.random.default_rng(part.seed).normal(size=8)
        plus, minus = (trial.squares(state["w"] + x * noise, part)["loss"] for x in (0.1, -0.1))
        part.contribute("slope", (plus - minus) * noise, op="mean")
        part.contribute("least", min(plus, minus), op="min")
    return step.result("slope"), float(step.result("least"))


state, fame = {"w": np.zeros(8), "jitter": np.random.default_rng(3)}, []
with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
    for step, (slope, least) in job.steps(body):
        trial.maybe_die(step)
        state["w"] -= 0.01 * slope + 0.001 * state["jitter"].normal(size=8)
        heapq.heappush(fame, (least, step.number))
print(heapq.nsmallest(3, fame))
trial.report(job, state["w"])
