"""Training that changes its model as it goes. The argument names a fault or a habit."""

import hashlib
import os
import signal
import sys
from pathlib import Path

import torch
from torch import nn
from torch.nn.utils import prune

import samestep
import samestep.torch

variant = sys.argv[1]
torch.manual_seed(0)
inputs = torch.randn(40, 4)
model = nn.Sequential(nn.Linear(4, 4), nn.Dropout(0.5), nn.Linear(4, 4)).eval()
model[0].requires_grad_(False)
optimizer = torch.optim.Adam(model[2].parameters(), lr=0.1)
state = {"best": model.state_dict(), "model": model, "optimizer": optimizer}


def mean_loss(part):
    if variant == "loss-sets-mode":
        model.train()
    return model(inputs[part.ids.tolist()]).square().mean()


data = samestep.Manifest.from_counts([len(inputs)])
with samestep.join(data, seed=1, global_batch=4, slots=2, state=state) as job:
    model.train()
    for step, _ in samestep.torch.backward(job, model, mean_loss):
        optimizer.step()
        if step.number == 3:
            state["best"] = {key: value.clone() for key, value in model.state_dict().items()}
            optimizer.add_param_group({"params": model[0].requires_grad_(True).parameters()})
            prune.l1_unstructured(model[2], "weight", 0.5)
            if variant in ("clean", "kill") or job.rank == 0:
                model[1].eval()
        if (variant, step.number, job.rank) == ("kill", 6, 1) and not Path("killed").exists():
            Path("killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)
if job.rank == 0:
    tensors = [*model.state_dict().values(), *state["best"].values()]
    print("weights", hashlib.sha256(b"".join(x.numpy().tobytes() for x in tensors)).hexdigest())
