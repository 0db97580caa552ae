"""training.py DEVICE LOOP [FAULT...]: trains an awkward model, and prints a digest of the outcome.

A fault, such as `kill:3` or `error:5`, strikes once, in that step's last slot.
"""

import numpy as np
import torch

import copy  # isort: skip
import hashlib
import os
import signal
import sys

from stand_in import place_for
from torch import nn

import samestep
import samestep.torch
from samestep.device import cuda
from samestep.state.tensors import as_array
from samestep.torch import buckets

DEVICE, LOOP, *FAULTS = sys.argv[1:]
PLACE = place_for(DEVICE)
buckets._DEVICE_BUCKET_BYTES = 2 << 20  # So that a small model has several.


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.tokens = nn.Embedding(2304, 256)
        self.image = nn.Sequential(nn.Conv2d(4, 4, 3, padding=1), nn.BatchNorm2d(4))
        self.mlp = nn.Sequential(nn.Linear(256, 2048), nn.Dropout(0.2), nn.Linear(2048, 256))
        self.head = nn.Linear(256, 2304, bias=False)
        self.head.weight = self.tokens.weight
        self.rare = nn.Linear(256, 256)
        self.register_buffer("scale", torch.ones(1).expand(256))

    def forward(self, ids):
        x = self.tokens(ids % 16)  # Many rows add to one gradient, which a GPU may do in any order.
        x = self.image(x.view(-1, 4, 8, 8)).flatten(1) * self.scale
        if len(ids) > 64:
            x = self.rare(x)
        return nn.functional.cross_entropy(self.head(x + self.mlp(x)), ids % 2304)


def strike(step, slot):
    for fault in FAULTS:
        kind, number = fault.split(":")
        if int(number) == step and not os.path.exists(fault) and slot == 3:
            open(fault, "w").close()
            if kind == "kill":
                os.kill(os.getpid(), signal.SIGKILL)
            torch.ones(1, device=PLACE)[torch.tensor([9], device=PLACE)].add_(1)


def loss(part):
    strike(state["step"], part.slot)
    with torch.autocast("cuda", torch.bfloat16, enabled=DEVICE == "cuda"):
        return model((part.prepared if LOOP == "backward" else prepare(part)).to(PLACE))


def prepare(part):
    return torch.from_numpy(part.ids.copy())  # It may run in a fork, made after CUDA has started.


def gradients(part):
    model.eval()
    value = loss(part) + torch.rand((), device=PLACE) * model.rare.bias.sum()
    found = torch.autograd.grad(value, list(model.parameters()), materialize_grads=True)
    return {f"{index:02}": gradient for index, gradient in enumerate(found)}


def updates(job):
    if LOOP in ("train", "balance"):
        yield from samestep.torch.train(job, model, optimizer, loss, clip=1.0)
    elif LOOP == "backward":
        for step, mean in samestep.torch.backward(job, model, loss, prepare=prepare):
            nn.utils.clip_grad_norm_(model.parameters(), 1.0)
            optimizer.step()
            yield step, mean
    else:
        for step, sums in job.map_reduce(gradients):
            for parameter, total in zip(model.parameters(), sums.values(), strict=True):
                parameter.grad = torch.empty_like(parameter).copy_(total / 4)
            optimizer.step()
            yield step, None


@torch.no_grad()
def score(part):
    return {"loss": average(torch.tensor(part.ids, device=PLACE)) + torch.rand((), device=PLACE)}


torch.manual_seed(0)
model = Model().to(PLACE, memory_format=torch.channels_last)
average = copy.deepcopy(model).eval().requires_grad_(False)
optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3, fused=DEVICE == "cuda")
state = {"model": model, "average": average, "optimizer": optimizer, "step": 0, "scores": []}
data = samestep.Manifest.from_counts([257 * 7 + 2])  # The last step leaves slots empty.
settings = {"seed": 3, "global_batch": 257, "slots": 4, "balance": LOOP == "balance"}
with samestep.join(data, state=state, **settings) as job:
    for step, _ in updates(job):
        state["step"] = step.number + 1
        with torch.no_grad():
            for mean, now in zip(average.parameters(), model.parameters(), strict=True):
                mean.lerp_(now + 1e-3 * torch.rand_like(now), 0.5)
        if step.number % 3 == 1:
            total = job.evaluate(samestep.Manifest.from_counts([40]), score, batch=8, name="a")
            assert cuda.holds(total["loss"]) == (DEVICE != "cpu")
            state["scores"].append(total["loss"] + torch.rand((), device=PLACE))
if job.rank == 0:
    tensors = [*model.state_dict().values(), *average.state_dict().values(), *state["scores"]]
    bits = b"".join(np.ascontiguousarray(as_array(each)).tobytes() for each in tensors)
    print("RESULT", hashlib.sha256(bits).hexdigest()[:16])
