"""The GPT of the examples under `train`, on this folder's source. Its traps are as in program.py.

It has tied, frozen, thawed and transposed weights, a layer that only some slots use, buffers, two
groups, a schedule, a parameter of the loss, a second optimizer, and a loop that clamps a weight.
"""

import argparse
import hashlib
import json
import sys
from pathlib import Path

import numpy as np
import torch
from torch import nn
from traps import passing

import samestep
import samestep.torch

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
sys.path.insert(0, str(Path(__file__).parents[1] / "pytorch"))
import optimizer_kinds
from gpt import GPT

parser = argparse.ArgumentParser()
parser.add_argument("--steps", type=int, default=10)
parser.add_argument("--copies", type=int, default=2)
parser.add_argument("--clip", type=float)
parser.add_argument("--dtype", default="float32")
parser.add_argument("--optimizer", default="AdamW")
parser.add_argument("--beside", help="The optimizer of optimizer_kinds that has the rest.")
parser.add_argument("--plain", action="store_true")
parser.add_argument("--balance", action="store_true")
options = parser.parse_args()

TEXT = np.frombuffer(Path(__file__).with_name("cluster.py").read_bytes(), np.uint8)
torch.manual_seed(0)
model = GPT(layers=2, width=72, context=32)
model.rare, model.statistics = nn.Linear(3, 7001), nn.BatchNorm1d(3)
if options.optimizer != "Muon":
    model.rare.weight = nn.Parameter(model.rare.weight.detach().T.contiguous().T)
model.to(getattr(torch, options.dtype))
model.positions.requires_grad_(False)
model.blocks[0].mlp.requires_grad_(False)
scale = nn.Parameter(torch.ones(()))
second = torch.optim.SGD(model.norm.parameters(), lr=0.01)
own = [x for name, x in model.named_parameters() if not name.startswith("norm.")]
beside = []
if options.beside:
    last = [x for x in model.blocks[1].parameters() if x.ndim == 2][:1]
    if options.beside != "eight_bits":  # That compiles a kernel for each shape.
        last += [model.rare.bias, *(x for x in model.blocks.parameters() if x.ndim < 2)]
    beside = [getattr(optimizer_kinds, options.beside)(last)]
    own = [x for x in own if x not in set(last)]
groups = [{"params": [x for x in own if x.ndim == 2], "weight_decay": 0.1}]
if options.optimizer != "Muon":
    groups.append({"params": [scale, *(x for x in own if x.ndim < 2)], "lr": 1e-3})
settings = {"momentum": 0.9, "dampening": 0.5} if options.optimizer == "SGD" else {}
optimizer = getattr(torch.optim, options.optimizer)(groups, lr=5e-3, **settings)
scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: min(step / 2, 0.95**step))


def language_loss(part):
    return model(torch.from_numpy(TEXT[part.ids[:, None] + np.arange(17)]).long()).float()


def mean_loss(part):
    passing("computing", scheduler.last_epoch, job.rank)
    passing("slot", scheduler.last_epoch, "any")
    loss = language_loss(part)
    if part.slot == scheduler.last_epoch % 7:
        noise = torch.randn(4, 3).to(model.rare.bias.dtype)
        loss = loss + 0.1 * scale * model.rare(model.statistics(noise)).float().square().mean()
    return loss, {"records": len(part.ids)}


def validate(part):
    with torch.no_grad():
        return {"loss": language_loss(part).item()}


state = {"model": model, "optimizer": optimizer, "second": second, "scheduler": scheduler}
state |= {"scale": scale, "metrics": []} | ({"beside": beside} if beside else {})
given = [optimizer, *beside]
data, held_out = (samestep.Manifest.from_counts([count]) for count in (5000, 4))
layout = {"slots": 5, "steps": options.steps, "balance": options.balance}
sharding = {"shard": not options.plain, "copies": options.copies}
with samestep.join(data, seed=5, global_batch=13, state=state, **layout) as job:
    for step, _ in samestep.torch.train(job, model, given, mean_loss, options.clip, **sharding):
        passing("committed", step.number, job.rank)
        second.step()
        scheduler.step()
        model.blocks[0].mlp.requires_grad_(step.number >= 3)
        model.tokens.weight.data.clamp_(-0.05, 0.05)
        state["metrics"].append(
            {key: step.metrics[key] for key in ("loss", "grad_norm", "records")}
        )
        if step.number == 4:
            state["metrics"][-1]["held out"] = float(job.evaluate(held_out, validate)["loss"])
            job.checkpoint("best")
tensors = model.state_dict() | {"scale": scale.detach()}
bits = {name: hashlib.sha1(x.double().numpy().tobytes()).hexdigest() for name, x in tensors.items()}
Path(f"model-{job.rank}.json").write_text(json.dumps({"bits": bits, "metrics": state["metrics"]}))
