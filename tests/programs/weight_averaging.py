"""Stochastic weight averaging with a target network. BatchNorm is calibrated after the loop."""

import copy

import torch
import trial
from torch import nn
from torch.optim import swa_utils

import samestep

torch.manual_seed(0)
model = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8), trial.mlp())
target = copy.deepcopy(model).eval()
averaged = swa_utils.AveragedModel(model)
optimizer = torch.optim.SGD(model.parameters(), 0.05, momentum=0.9, nesterov=True)
cosine = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 10)
late = swa_utils.SWALR(optimizer, 0.02)


def loss(part):
    x, y = trial.batch(part)
    logits = model(x)
    return nn.functional.cross_entropy(logits, y) + 0.1 * (logits - target(x)).pow(2).mean()


state = {"model": model, "target": target, "averaged": averaged, "rest": (optimizer, cosine, late)}
with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
    for step, _ in samestep.torch.backward(job, model, loss):
        trial.maybe_die(step)
        optimizer.step()
        if step.number % 4 == 0:
            target.load_state_dict(model.state_dict())
        if step.number < 10:
            cosine.step()
        else:
            averaged.update_parameters(model)
            late.step()
    if job.rank == 0:
        swa_utils.update_bn(torch.from_numpy(trial.X).split(50), averaged)
    trial.report(job, averaged)
