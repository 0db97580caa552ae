"""Low-rank adapters, alone in the state, are merged into a frozen model after the loop."""

import torch
import trial
from torch import nn

import samestep


class Adapted(nn.Module):
    def __init__(self, base):
        super().__init__()
        self.base = base.requires_grad_(False)
        self.down = nn.Parameter(torch.randn(2, base.in_features) / 3)
        self.up = nn.Parameter(torch.zeros(base.out_features, 2))

    def forward(self, x):
        return self.base(x) + x @ self.down.T @ self.up.T


torch.manual_seed(0)
model = trial.mlp()
model[0], model[3] = Adapted(model[0]), Adapted(model[3])
trained = {name: p for name, p in model.named_parameters() if p.requires_grad}
optimizer = torch.optim.AdamW(trained.values(), 0.01)


def loss(part):
    x, y = trial.batch(part)
    return nn.functional.cross_entropy(model(x), y)


with samestep.join(
    trial.DATA, state={"adapters": trained, "optimizer": optimizer}, **trial.JOB
) as job:
    for step, _ in samestep.torch.backward(job, model, loss):
        trial.maybe_die(step)
        optimizer.step()
    for index in (0, 3):
        model[index].base.weight.data += model[index].up.data @ model[index].down.data
        model[index] = model[index].base
    trial.report(job, model.half())
