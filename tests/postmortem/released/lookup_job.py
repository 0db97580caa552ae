"""Reads the optimizer's entries before they are filled, which 1f57569 saved and digested.

Every factor is a power of two, so every CPU gives the same bits.
"""

import sys

import torch

import samestep
import samestep.torch

model = torch.nn.ParameterList(torch.ones(2) for _ in range(3))
optimizer = torch.optim.SGD(model.parameters(), lr=1 / 16, momentum=0.5)
model[0].requires_grad = False  # Until step 3, and the last one never gets a gradient.


def loss(part):
    return (model[0] + model[1] * 2.0 ** int(part.ids[0] % 3)).sum()


state = {"model": model, "optimizer": optimizer}
data = samestep.Manifest.from_counts([48])
with samestep.join(data, seed=3, global_batch=4, slots=4, state=state) as job:
    for step, _ in samestep.torch.train(job, model, optimizer, loss):
        model[0].requires_grad = step.number >= 2
        if step.number >= 1 and (job.rank == 0 or "--rank-0" not in sys.argv):
            moments = [optimizer.state[each] for each in reversed(model)]
            del moments
if job.rank == 0:
    print("model", [each.tolist() for each in model])
