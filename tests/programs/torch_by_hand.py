"""Tensors under `map_reduce`, with gradients from `torch.func` and a total that keeps no graph."""

import torch
import trial

import samestep

torch.manual_seed(0)


def error(params, x, y):
    logits = torch.func.functional_call(model, params, x)
    return torch.nn.functional.cross_entropy(logits, y, reduction="sum")


def gradients(part):
    grads, value = torch.func.grad_and_value(error)(params, *trial.batch(part))
    return grads | {"loss": value}


model, running = trial.mlp().eval(), torch.zeros(())
params = {name: each.detach() for name, each in model.named_parameters()}
with samestep.join(trial.DATA, state={"params": params}, **trial.JOB) as job:
    for step, total in job.map_reduce(gradients):
        trial.maybe_die(step)
        for name, each in params.items():
            each.sub_(total[name], alpha=0.003)
        running += total["loss"]
print(running.item())
trial.report(job, model)
