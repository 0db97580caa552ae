"""sharded.py DEVICE DTYPE [kill:STEP...]: trains with shard=True, and then in bare PyTorch.

It begins with the optimizers' state of a step that was made on the device.
"""

import copy
import hashlib
import os
import signal
import sys
from pathlib import Path

import torch
from stand_in import place_for
from torch import nn

import samestep
import samestep.torch
from samestep.device import cuda
from samestep.state.tensors import as_array

sys.path.append(str(Path(__file__).parents[1] / "pytorch"))
from optimizer_kinds import Trusting

DEVICE, DTYPE, *FAULTS = sys.argv[1:]
PLACE, STEPS = place_for(DEVICE), 6
DATA, SETTINGS = samestep.Manifest.from_counts([500]), {"seed": 3, "global_batch": 12}


class Model(nn.Module):
    """It has a gradient of two windows, many small ones, and a layer that few slots use."""

    def __init__(self):
        super().__init__()
        self.tokens = nn.Embedding(10_000, 256)
        self.image = nn.Conv2d(4, 4, 3, padding=1)
        self.layers = nn.Sequential(*(nn.Linear(256, 256) for _ in range(9)))
        self.rare, self.norm = nn.Linear(256, 256), nn.LayerNorm(256)

    def forward(self, ids):
        x = self.image(self.tokens(ids * 19).view(-1, 4, 8, 8)).flatten(1)
        x = self.norm(x + self.layers(x) + (self.rare(x) if ids[0] % 3 == 0 else 0))
        return nn.functional.cross_entropy((x @ self.tokens.weight[:500].T).float() / 16, ids)


def optimizers_of(model):
    first = [*model.tokens.parameters(), *model.layers.parameters(), *model.rare.parameters()]
    return [
        torch.optim.SGD(first, 0.05, momentum=0.9),
        Trusting(model.image.parameters()),
        torch.optim.SGD(model.norm.parameters(), 0.05),  # This one is not sharded.
    ]


def step_plainly(model, optimizers, slots):
    for ids in slots:
        (model(torch.tensor(ids, device=PLACE)) / len(slots)).backward()
    norm = nn.utils.clip_grad_norm_(model.parameters(), 0.5)
    for each in optimizers:
        each.step()
    model.zero_grad()
    return float(norm)


def mean_loss(part):
    if (fault := f"kill:{part.step}") in FAULTS and not os.path.exists(fault) and part.slot == 3:
        open(fault, "w").close()
        os.kill(os.getpid(), signal.SIGKILL)
    return model(torch.tensor(part.ids, device=PLACE))


def counted(*arguments, copy_out=cuda.copy_out):
    counted.bytes += arguments[1].nbytes
    return copy_out(*arguments)


def weights_of(model):
    return torch.cat([each.detach().float().flatten() for each in model.parameters()])


cuda.copy_out, counted.bytes, counted.samestep_scratch = counted, 0, True
torch.use_deterministic_algorithms(True)
torch.manual_seed(0)
model = Model().to(PLACE, getattr(torch, DTYPE), memory_format=torch.channels_last)
step_plainly(model, optimizers := optimizers_of(model), [[1, 2, 3]])
plain, its_optimizers = copy.deepcopy((model, optimizers))
vars(its_optimizers[1]).update(rates=dict(zip(plain.image.parameters(), [1, 2], strict=True)))
plain.samestep_scratch, before = True, weights_of(model)
state = {"model": model, "optimizers": optimizers, "norms": []}
with samestep.join(DATA, state=state, slots=4, steps=STEPS, **SETTINGS) as job:
    arguments = job, model, optimizers[:2], mean_loss, 0.5
    for step, _ in samestep.torch.train(*arguments, shard=True, copies=2):
        optimizers[2].step()
        state["norms"].append(step.metrics["grad_norm"])
assert all(cuda.holds(each) == (DEVICE != "cpu") for each in model.parameters())
assert (counted.bytes > model.tokens.weight.nbytes) == (DEVICE != "cpu")
order = samestep.Order(DATA, **SETTINGS)
steps = ([order.ids(number, slot, 4).tolist() for slot in range(4)] for number in range(STEPS))
norms = [step_plainly(plain, its_optimizers, slots) for slots in steps]
ours, theirs = weights_of(model), weights_of(plain)
tolerance = 1e-2 if DTYPE == "float32" else 0.9  # Bare bfloat16 loses most of a small update.
assert (ours - theirs).norm() < tolerance * (ours - before).norm()
torch.testing.assert_close(state["norms"], norms, rtol=tolerance / 10, atol=0)
print("RESULT", hashlib.sha256(as_array(ours)).hexdigest()[:16])
