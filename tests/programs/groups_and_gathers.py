"""Pairs of slots centre their records together, and a gathered median scales the step."""

import numpy as np
import trial

import samestep

pairs = [samestep.Group("left", [0, 1]), samestep.Group("right", [2, 3])]
flat = np.zeros(9)
weights, bias = flat[:8], flat[8:]


def body(step):
    for part in step.parts:
        part.contribute("centre", trial.X[part.ids].mean(0), op="mean", group=pairs[part.slot // 2])
    for part in step.parts:
        x = trial.X[part.ids] - step.result("centre", group=pairs[part.slot // 2])
        errors = x @ weights + bias - trial.Y[part.ids]
        part.gather("sizes", np.abs(errors).mean())
        part.broadcast("noise", np.random.default_rng(part.seed).normal(size=9), root=3)
        part.contribute("grad", np.append(errors @ x, errors.sum()))
    return step.result("grad") / np.median(step.result("sizes")) + step.result("noise")


with samestep.join(trial.DATA, state={"flat": flat}, **trial.JOB) as job:
    for step, direction in job.steps(body):
        trial.maybe_die(step)
        flat -= 0.003 * direction
trial.report(job, flat)
