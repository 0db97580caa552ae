"""rounding_twins.py bert|experts WAY [without key biases]: trains, and saves the weights to a file.

WAY is `samestep`, or a plain loop that weights each slot's `gradient` or its `loss` by its count.
With `compare` it prints the largest differences. See ../bugs/two-programs-differ-from-autograd.md.
"""

import sys

import torch
from torch import nn

import samestep
import samestep.torch

DATA, SETTINGS = samestep.Manifest.from_counts([250]), {"seed": 1, "global_batch": 12, "slots": 4}


def bert():
    from transformers import Adafactor, BertConfig, BertForMaskedLM

    sizes = {"vocab_size": 50, "hidden_size": 16, "intermediate_size": 32}
    model = BertForMaskedLM(BertConfig(num_hidden_layers=2, num_attention_heads=2, **sizes)).eval()
    for name, each in model.named_parameters():
        each.requires_grad_(not (sys.argv[3:] and name.endswith("key.bias")))
    x, optimizer = torch.randint(50, (250, 8)), Adafactor(model.parameters())
    return model, optimizer, lambda ids: model(x[ids], labels=x[ids]).loss


def experts():
    x, model = torch.randn(250, 64), nn.ModuleList(nn.Linear(64, n) for n in (4, 64, 64, 64, 64))

    @torch.autocast("cpu", torch.bfloat16)
    def loss(ids):
        gates, chosen = model[0](x[ids]).softmax(1).max(1)
        out = torch.stack([model[1 + k](row) for k, row in zip(chosen, x[ids], strict=True)])
        return (out * gates[:, None] - x[ids].sin()).square().mean()

    return model, torch.optim.AdamW(model.parameters(), 0.01), loss


def train(program, way):
    torch.manual_seed(0)
    torch.set_num_threads(1)
    model, optimizer, loss = program()
    if way == "samestep":
        with samestep.join(DATA, steps=20, state={"m": model, "o": optimizer}, **SETTINGS) as job:
            for _ in samestep.torch.train(job, model, optimizer, lambda part: loss(part.ids)):
                pass
        return model
    order, trained = samestep.Order(DATA, **SETTINGS), list(model.parameters())
    before, after = (3, 1) if way == "loss" else (1, 3)
    for step in range(20):
        slots = []
        for slot in range(4):
            model.zero_grad()
            (before * loss(order.ids(step, slot, 4))).backward()
            slots.append([each.grad for each in trained])
        for each, *own in zip(trained, *slots, strict=True):
            a, b, c, d = (0 if x is None else after * x for x in own)
            total = (a + b) + (c + d)
            each.grad = total / 12 if torch.is_tensor(total) else None
        optimizer.step()
    return model


name, way = sys.argv[1:3]
if way == "compare":
    twin = train(globals()[name], "gradient").state_dict()
    others = {
        "samestep": torch.load(f"{name}.pt"),
        "loss": train(globals()[name], "loss").state_dict(),
    }
    for label, other in others.items():
        print(label, max((float((x - other[key]).abs().max()), key) for key, x in twin.items()))
else:
    torch.save(train(globals()[name], way).state_dict(), f"{name}.pt")
