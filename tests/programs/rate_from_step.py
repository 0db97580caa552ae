"""Plain SGD, which has no state, with a rate that is computed from the step's number."""

import math

import torch
import trial

import samestep

torch.manual_seed(0)
model = trial.mlp()
optimizer = torch.optim.SGD(model.parameters(), 0.1)
optimizer.samestep_scratch = True


def loss(part):
    x, y = trial.batch(part)
    return torch.nn.functional.cross_entropy(model(x), y)


with samestep.join(trial.DATA, state={"model": model}, **trial.JOB) as job:
    for step, _ in samestep.torch.backward(job, model, loss):
        trial.maybe_die(step)
        for group in optimizer.param_groups:
            group["lr"] = 0.1 * math.cos(step.number / 20)
        optimizer.step()
trial.report(job, model)
