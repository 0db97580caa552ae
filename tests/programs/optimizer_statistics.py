"""Rank 0 logs gradient norms and Adam's moments, while a frozen layer is thawed late."""

import gc

import torch
import trial

import samestep

torch.manual_seed(0)
model = trial.mlp()
model[0].requires_grad_(False)
optimizer = torch.optim.Adam(model.parameters(), 0.01)
first = {name: each.detach().clone() for name, each in model.named_parameters()}
gc.freeze()
with samestep.join(trial.DATA, state={"model": model, "optimizer": optimizer}, **trial.JOB) as job:
    for step, _ in samestep.torch.backward(job, model, trial.loss_of(model)):
        trial.maybe_die(step)
        norm = torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        model[0].requires_grad_(step.number >= 8)
        for name, each in model.named_parameters() if job.rank == 0 else ():
            moment = optimizer.state[each].get("exp_avg", torch.zeros(1))
            print(name, norm.item(), moment.norm().item(), each.dist(first[name]).item())
trial.report(job, model)
