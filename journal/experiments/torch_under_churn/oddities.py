"""samestep run ... oddities.py [shard]: prints hashes of the tensors, the same either way."""

import hashlib
import sys

import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

import samestep
import samestep.torch

torch.manual_seed(0)
model = nn.Module()
model.table = nn.Embedding(3000, 16, sparse=True)
model.conv = nn.Conv2d(16, 130, 3).to(memory_format=torch.channels_last)
model.twice, model.wide = nn.Linear(16, 16), nn.Linear(16, 2001).double()
model.scalar, model.zero = nn.Parameter(torch.ones(())), nn.Parameter(torch.ones(40_000))
model.rare, model.head = nn.Linear(16, 3000), nn.Linear(16, 3000, bias=False)
model.frozen = nn.Linear(16, 1500).requires_grad_(False)
named = dict(model.named_parameters())
groups = [{"params": [named.pop("scalar")], "maximize": True}, {"params": list(named.values())}]
optimizer = torch.optim.AdamW(groups, lr=torch.tensor(0.01), amsgrad=True)
state = {"model": model, "optimizer": optimizer, "step": 0, "best": {}}


def mean_loss(part):
    x = model.table(torch.from_numpy(part.ids.astype("i8")))
    x = checkpoint(
        model.twice, checkpoint(model.twice, x, use_reentrant=False), use_reentrant=False
    )
    loss = model.wide(x.double()).square().mean().float() * model.scalar + 0 * model.zero.sum()
    loss = loss + model.conv(x[:, :, None, None].expand(-1, -1, 3, 3)).square().mean()
    if state["step"] % 3 == 1 and part.slot == 1:
        loss = loss + model.rare(x).square().mean()
    return loss + model.head(x).square().mean() + model.frozen(x).square().mean()


data = samestep.Manifest.from_counts([22])  # An epoch's last step has empty slots.
with samestep.join(data, seed=5, global_batch=10, slots=5, steps=9, state=state) as job:
    for step, _ in samestep.torch.train(job, model, optimizer, mean_loss, shard=len(sys.argv) > 1):
        state["step"] += 1
        model.frozen.requires_grad_(step.number in (2, 3, 6))
        optimizer.param_groups[1]["betas"] = 0.9 - 0.01 * step.number, 0.99
        if step.number == 1:
            state["best"] = {name: x.clone() for name, x in model.state_dict().items()}
        if step.number == 4:
            model.load_state_dict(state["best"])
        if step.number == 5:
            model.head.weight.data = model.head.weight.data * 0.5
    for name, x in model.state_dict().items() if job.rank == 0 else ():
        print(name, hashlib.sha1(x.contiguous().numpy().tobytes()).hexdigest()[:12])
