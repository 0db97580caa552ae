"""A frozen reference model and a base rate are taken from the state after `join`."""

import torch
import trial
from torch import nn

import samestep

torch.manual_seed(0)
model = trial.mlp()
optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)


def loss(part):
    x, y = trial.batch(part)
    outputs = model(x)
    return nn.functional.cross_entropy(outputs, y) + nn.functional.mse_loss(outputs, reference(x))


with samestep.join(trial.DATA, state={"model": model, "optimizer": optimizer}, **trial.JOB) as job:
    reference = trial.mlp().requires_grad_(False).eval()
    reference.load_state_dict(model.state_dict())
    base = optimizer.param_groups[0]["lr"]
    for step, _ in samestep.torch.backward(job, model, loss):
        trial.maybe_die(step)
        optimizer.step()
        optimizer.param_groups[0]["lr"] = base / (1 + step.number / 10)
trial.report(job, model)
