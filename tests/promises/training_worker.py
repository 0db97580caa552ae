"""A PyTorch program that a plan shapes, in the loop of `train` or in that of `backward`.

Its arguments are the plan's file, the folder for its marks, and the loop's name. Most of a step is
the update of one large table, so that a fault at a random time often meets a half-written update.
"""

import json
import os
import random
import sys
import time
import zlib
from pathlib import Path

import torch
from torch import nn

import samestep
import samestep.torch

plan, marks, loop = json.loads(Path(sys.argv[1]).read_text()), Path(sys.argv[2]), sys.argv[3]
habits = plan["habits"]
WORDS, WIDTH = 15_013, 67

if plan["device"]:
    sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
    from tests.device import stand_in

    stand_in.install()


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.table = nn.Embedding(WORDS, WIDTH)
        self.first, self.tied, self.seldom, self.frozen = (nn.Linear(WIDTH, WIDTH) for _ in "1234")
        self.tied.weight = self.first.weight
        self.frozen.requires_grad_(False)
        self.norm = nn.BatchNorm1d(WIDTH)
        self.turned = nn.Parameter(torch.randn(301, WIDTH).t() / 8)
        self.scale = nn.Parameter(torch.tensor(1.0))

    def forward(self, ids):
        x = self.table((ids[:, None] * 7919 + torch.arange(5) * 613).flatten() % WORDS)
        x = self.tied(nn.functional.dropout(self.norm(self.first(x)), 0.1).tanh())
        if ids[0] % 11 == 0:  # So in some steps, no slot gives this layer a gradient.
            x = x + self.seldom(x)
        return self.frozen(x) @ self.turned * self.scale


torch.manual_seed(plan["seed"])
model = Model().to(getattr(torch, plan["dtype"]))
groups = [
    {"params": [p for p in model.parameters() if p.ndim > 1]},
    {"params": [p for p in model.parameters() if p.ndim <= 1], "lr": 0.003},
]
optimizer = getattr(torch.optim, plan["optimizer"])(groups, lr=0.01, **plan["settings"])
scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, plan["steps"])
average = torch.zeros_like(model.turned)
state = {"model": model, "optimizer": optimizer, "scheduler": scheduler, "average": average}


def stall():
    """Now and then a worker is late, so that others cover for it. The twin's never is."""
    if plan["balance"] and job.world_size > 1 and whim.random() < 0.01:
        time.sleep(whim.choice([0.3, 1]))


def load(part):
    """From an array, so that it lies on the host, as all that is prepared must."""
    return torch.from_numpy(part.ids + torch.randint(3, (len(part.ids),)).numpy())


whim = random.SystemRandom()
preparing = {"prepare": load, "preparers": 1} if plan["prepare"] else {}


def mean_loss(part):
    stall()
    ids = part.prepared if preparing else load(part)
    loss = nn.functional.cross_entropy(model(ids).float(), ids.repeat_interleave(5) % 301)
    return loss, {f"ids/{part.ids[0] % 3}": int(part.ids.sum())}


def updated_steps(job):
    if loop == "train":
        options = {"clip": plan["clip"], **preparing}
        yield from samestep.torch.train(job, model, optimizer, mean_loss, **options)
        return
    for step, loss in samestep.torch.backward(job, model, mean_loss, **preparing):
        if plan["clip"]:
            nn.utils.clip_grad_norm_(model.parameters(), plan["clip"])
        optimizer.step()
        yield step, loss


@torch.no_grad()
def meddle(number, rank):
    """What real loops do to the weights and the optimizer between updates."""
    average.lerp_(model.turned, 0.1)
    if "clamps" in habits:
        model.first.weight.clamp_(-0.1, 0.1)
    if "shrinks the table" in habits and number % 7 == 3:
        model.table.weight[number::97] *= 0.5
    if "swaps on one rank" in habits and number % 5 == 1 and rank == 0:
        kept = model.turned.clone()
        model.turned.copy_(average)
        model.turned.copy_(kept)
    if "assigns data" in habits and number % 9 == 4:
        model.turned.data = model.turned.data * 0.99
    if "thaws" in habits and number % 8 == 5:
        model.frozen.requires_grad_(number % 16 == 5)
    if "forgets moments" in habits and number % 13 == 6:
        optimizer.state.pop(model.table.weight, None)
    if "reloads" in habits and number % 11 == 7:
        optimizer.load_state_dict(optimizer.state_dict())


@torch.no_grad()
def measure(part):
    stall()
    return {"scores": model(torch.tensor(part.ids.tolist())).float().sum(0)}


def evaluate(job, number):
    if number % 6 != 4:
        return []
    model.eval()
    name = "held out" if number % 12 == 4 else None
    sums = job.evaluate(samestep.Manifest.from_counts([23]), measure, batch=4, name=name)
    model.train()
    return [torch.as_tensor(sums["scores"].tolist())]


def checksum(*tensors):
    """Of copies, since on the stand-in a tensor that NumPy has seen counts as the host's."""
    flat = [tensor.detach().reshape(-1).clone() for tensor in tensors]
    return [zlib.crc32(each.view(torch.uint8).numpy()) for each in flat]


data = samestep.Manifest.from_counts([1009])
settings = {"steps": plan["steps"], "balance": plan["balance"]}
with (
    samestep.join(data, seed=1, global_batch=13, slots=6, state=state, **settings) as job,
    (marks / f"{os.getpid()}.jsonl").open("a", buffering=1) as record,
):
    for step, loss in updated_steps(job):
        seen = checksum(loss, *model.state_dict().values(), *evaluate(job, step.number))
        print(json.dumps([step.number, seen]), file=record)
        stall()
        step.metrics["lr"] = scheduler.get_last_lr()[0]
        scheduler.step()
        meddle(step.number, job.rank)
