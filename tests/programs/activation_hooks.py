"""Hooks collect statistics of the activations, and a side loader supplies batches to look at."""

from collections import defaultdict

import torch
import trial
from torch.utils.data import DataLoader

import samestep

torch.manual_seed(0)


def note(layer, _, output):
    sizes[type(layer).__name__].append(output.detach().abs().mean().item())


model, sizes = trial.mlp(), defaultdict(list)
for layer in model:
    layer.register_forward_hook(note)
batches = iter(DataLoader(torch.from_numpy(trial.X), 10))
optimizer = torch.optim.RMSprop(model.parameters(), 0.01)
with samestep.join(trial.DATA, state={"model": model, "optimizer": optimizer}, **trial.JOB) as job:
    for step, _ in samestep.torch.backward(job, model, trial.loss_of(model)):
        trial.maybe_die(step)
        optimizer.step()
        with torch.inference_mode():
            shown = model[0](next(batches))
        print(step.number, shown.std().item())
print({name: (len(values), max(values)) for name, values in sizes.items()})
trial.report(job, model)
