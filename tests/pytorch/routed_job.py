"""routed_job.py LOOP: balances a router by tensors that are reduced over the slots.

LOOP is `train`, `shard`, `balance`, `backward`, or `plain` for PyTorch with accumulation. The last
step leaves slots empty. Each rank prints its state. If a file `kill` exists, one worker dies.
"""

import json
import os
import sys
from collections import defaultdict

import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

import samestep
import samestep.torch

loop, SLOTS = sys.argv[1], 5
torch.manual_seed(0)
rows = torch.randn(13 * 11 + 3, 6)
reduce, reduced = samestep.torch.reduce, samestep.torch.reduced


class Mixture(nn.Module):
    def __init__(self):
        super().__init__()
        self.router, self.experts = nn.Linear(6, 300), nn.Linear(6, 300)
        for name in "bias", "center", "peak", "least", "rare":
            self.register_buffer(name, torch.zeros(300))
        self.register_buffer("load", torch.zeros(300, dtype=torch.int64))
        self.register_buffer("choices", torch.tensor(0))

    def scores(self, x):
        scores = (self.router(x) - self.center).sigmoid()
        reduce("center", scores.mean(0), "mean")
        for row in scores:
            reduce("peak", row, "max")
        return scores

    def forward(self, x):
        scores = checkpoint(self.scores, x, use_reentrant=False)
        chosen = (scores + self.bias).topk(2).indices
        self.load += chosen.flatten().bincount(minlength=300)
        return (scores * self.experts(x)).gather(1, chosen).sum(1)


def loss_of(ids):
    loss = (model(rows[ids]) - rows[ids].sum(1)).square().mean()
    reduce("load", model.load)
    model.load.zero_()
    reduce("least", torch.tensor(ids.min(), dtype=torch.int32), "min")
    if (ids % 29 == 0).any():
        reduce("rare", torch.ones(300, dtype=torch.bool))
    return loss


def rebalance():
    load = reduced("load")
    assert (load.dtype, reduced("least").dtype) == (torch.int64, torch.int32)
    model.bias += 0.01 * (load.float().mean() - load).sign()
    model.choices += load.sum()
    model.center.lerp_(reduced("center"), 0.1)
    model.peak += reduced("peak")
    model.least += reduced("least")
    model.rare += reduced("rare", 0)


model = Mixture()
optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.5)
data, settings = samestep.Manifest.from_counts([len(rows)]), {"seed": 1, "global_batch": 13}
if loop == "plain":
    order, given = samestep.Order(data, **settings), defaultdict(list)
    JOIN = {"sum": torch.sum, "mean": torch.sum, "max": torch.amax, "min": torch.amin}

    def reduce(name, tensor, op="sum"):
        if is_forward:
            given[name].append((op, tensor.detach() * (share if op == "mean" else 1)))

    def reduced(name, default=None):
        ops, tensors = zip(*given[name], strict=True) if given[name] else ((), ())
        return JOIN[ops[0]](torch.stack(tensors), 0) if ops else default

    for number in range(12):
        parts = [order.ids(number, slot, SLOTS) for slot in range(SLOTS)]
        given.clear()
        optimizer.zero_grad()
        for ids in filter(len, parts):
            share, is_forward = len(ids) / sum(map(len, parts)), True
            loss = loss_of(ids) * share
            is_forward = False
            loss.backward()
        optimizer.step()
        rebalance()
else:
    state = {"model": model, "optimizer": optimizer}
    with samestep.join(
        data, slots=SLOTS, state=state, balance=loop == "balance", **settings
    ) as job:
        mean_loss = lambda part: loss_of(part.ids)  # noqa: E731
        if loop == "backward":
            steps = samestep.torch.backward(job, model, mean_loss)
        else:
            steps = samestep.torch.train(job, model, optimizer, mean_loss, shard=loop == "shard")
        for step, _ in steps:
            if loop == "backward":
                optimizer.step()
            rebalance()
            if (step.number, job.rank) == (7, 0) and os.path.exists("kill"):
                os.unlink("kill")
                os.kill(os.getpid(), 9)
with open(f"{loop}.{os.getpid()}.json", "w") as file:
    json.dump({name: each.tolist() for name, each in model.state_dict().items()}, file)
