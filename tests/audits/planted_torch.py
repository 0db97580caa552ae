"""A torch model under `train`. While the file `faulty` exists, one machine gets bits wrong."""

import hashlib
import os
import sys
from pathlib import Path

import torch
from torch import nn

import samestep
from samestep.torch import train

layout, where, when, size = sys.argv[1:]
STEPS = 24
# One in four has no period, which could fall between the audited steps.
WRONG_AT = {"once": [10], "always": range(10, STEPS), "one-in-four": [10, 15, 17, 22]}[when]
CHANGE = {"last-bit": 1, "large": 10 << 23}[size]  # Added to a float32's bits: times 1,024.

# It is the machine that first has rank 1. Its workers all have one parent.
faulty, struck = Path("faulty"), Path("struck")
if os.environ["RANK"] == "1" and faulty.exists() and not faulty.read_text():
    faulty.write_text(str(os.getppid()))


def spoil(place, tensor):
    is_due = place == where and state["step"] in WRONG_AT
    if is_due and faulty.exists() and faulty.read_text() == str(os.getppid()):
        # A piece's owner runs each update twice, and keeps only the second's moments.
        is_same_update = place == "moments" and struck.exists() and struck.read_text() == pid
        if when != "once" or not struck.exists() or is_same_update:
            struck.write_text(pid)
            flat = tensor.detach().view(-1)
            flat.view(torch.int32)[flat.abs().argmax()] += CHANGE
    return tensor


def loss(part):
    rows = torch.randn(4, 8) + float(part.ids.sum() % 3)
    return (model(rows) - rows[:, :1]).square().mean()


torch.manual_seed(0)
model = nn.Sequential(nn.Linear(8, 16), nn.BatchNorm1d(16), nn.Dropout(0.1), nn.Linear(16, 1))
optimizer = torch.optim.AdamW(model.parameters(), 1e-3)
state, pid = {"model": model, "optimizer": optimizer, "step": 0}, str(os.getpid())
model[3].weight.register_hook(lambda gradient: spoil("gradient", gradient.contiguous().clone()))
lerp = torch.Tensor.lerp_  # Adam's first moment is made by this.
torch.Tensor.lerp_ = lambda *arguments: spoil("moments", lerp(*arguments))

data = samestep.Manifest.from_counts([12 * STEPS])
with samestep.join(data, seed=1, global_batch=12, slots=3, state=state) as job:
    for _ in train(job, model, optimizer, loss, 1.0, shard=layout == "sharded"):
        spoil("weights", model[0].weight)
        state["step"] += 1
bits = b"".join(each.numpy().tobytes() for each in model.state_dict().values())
print("MODEL", hashlib.sha256(bits).hexdigest())
