"""moving_job.py STAGE [SOURCE]: one training, whose stages run under FSDP, plain torch or samestep.

Each leaves the next a checkpoint. A rank dies in step N if there is a file `kill-N`.
"""

import hashlib
import os
import re
import sys
from pathlib import Path

import torch
import torch.distributed.checkpoint as dcp
from optimizer_kinds import Warming
from safetensors.torch import load_file
from torch import distributed, nn
from torch.distributed.checkpoint import state_dict as by_name

import samestep
import samestep.torch

STAGE, *SOURCE = sys.argv[1:]
STEPS = 6
DATA, SETTINGS = samestep.Manifest.from_counts([96]), {"seed": 0, "global_batch": 4}
torch.set_num_threads(1)
torch.manual_seed(0)
rows = torch.randn(96, 8)
model = nn.Sequential(nn.Linear(8, 201), nn.Tanh(), nn.Linear(201, 201), nn.Linear(201, 8))
if STAGE == "fsdp":
    from torch.distributed.fsdp import fully_shard

    distributed.init_process_group(
        "gloo", "file://" + os.path.abspath("store"), None, 2, int(*SOURCE)
    )
    fully_shard(model, mesh=distributed.init_device_mesh("cpu", (2,)))
groups = [{"params": [model[2].weight, model[0].weight]}, {"params": [model[2].bias], "lr": 0.1}]
optimizers = [torch.optim.AdamW(groups), Warming([*model[3].parameters(), model[0].bias])]


def loss_of(ids):
    return (model(rows[ids]) - rows[ids]).square().mean()


def train_plainly():
    for number in range(STEPS):
        model.zero_grad()
        loss_of(samestep.Order(DATA, **SETTINGS).ids(number, 0, 1)).backward()
        for each in optimizers:
            each.step()
            each.param_groups[0]["lr"] *= 0.9


def mean_loss(part):
    if os.path.exists(request := f"kill-{part.step}"):
        os.unlink(request)
        os.kill(os.getpid(), 9)
    return loss_of(part.ids)


def read_as_the_manual_does(path):
    page = (Path(__file__).parents[2] / "docs" / "pytorch.md").read_text()
    [code] = re.findall(r"```python\n(import json\n.*?)optimizer.load_state_dict", page, re.S)
    exec(code.replace("optimizer.safetensors", path), scope := {})
    return scope["saved"]


def load(path, *, lazily):
    if not os.path.isdir(path):
        model.load_state_dict(load_file(f"{path}model"))
        for each, saved in zip(
            optimizers, read_as_the_manual_does(f"{path}optimizers"), strict=True
        ):
            each.load_state_dict(saved)
        return
    dcp.load({"model": model.state_dict()}, checkpoint_id=path)
    for at, each in enumerate(optimizers):
        if lazily:
            samestep.torch.load_optimizer(model, each, dcp.FileSystemReader(path), f"optimizer{at}")
        else:
            weights = {name: x.clone() for name, x in model.state_dict().items()}
            saved = {f"optimizer{at}": by_name.get_optimizer_state_dict(model, each)}
            dcp.load(saved, checkpoint_id=path)
            by_name.set_optimizer_state_dict(model, each, *saved.values())
            model.load_state_dict(weights)


if STAGE == "fsdp":
    optimizers[1] = torch.optim.AdamW(optimizers[1].param_groups[0]["params"])
    train_plainly()
    optimizers[1].param_groups[0]["count"] = 2
    saved = {f"optimizer{at}": x for at, x in enumerate(optimizers)}
    saved = {key: by_name.get_optimizer_state_dict(model, x) for key, x in saved.items()}
    dcp.save(saved | {"model": by_name.get_model_state_dict(model)}, checkpoint_id="dcp")
    distributed.destroy_process_group()
    sys.exit()
if STAGE == "plain":
    for path in filter(None, SOURCE[:1]):
        load(path, lazily=False)
    for _ in SOURCE[1:] or [None]:
        train_plainly()
else:
    for path in SOURCE:
        load(path, lazily=STAGE.startswith("lazy"))
    state = {"model": model, "optimizers": optimizers}
    with samestep.join(DATA, slots=1, steps=STEPS, state=state, **SETTINGS) as job:
        shard = not STAGE.endswith("unsharded")
        for _ in samestep.torch.train(job, model, optimizers, mean_loss, shard=shard, copies=2):
            for each in optimizers:
                each.param_groups[0]["lr"] *= 0.9
weights = torch.cat([each.detach().flatten() for each in model.parameters()])
print("RESULT", hashlib.sha256(weights.numpy()).hexdigest())
