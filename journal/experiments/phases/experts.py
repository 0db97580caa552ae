"""A compiled mixture of experts learns the bytes of the standard library's source."""

import argparse
import os
import sys
import time
import zlib
from pathlib import Path

import numpy as np
import torch
from torch import nn

import samestep
import samestep.torch

if "TRAPS" in os.environ:
    from sitecustomize import reach
else:

    def reach(*_):
        """A fixed pool has no traps."""


WIDTH, EXPERTS, LENGTH, steps = 128, 16, 32, int(sys.argv[-1])
text = np.frombuffer(Path(argparse.__file__).read_bytes(), np.uint8)
windows = text[: len(text) // (LENGTH + 1) * (LENGTH + 1)].reshape(-1, LENGTH + 1)


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.table, self.norm = nn.Embedding(256, WIDTH), nn.LayerNorm(WIDTH)
        self.qkv, self.router = nn.Linear(WIDTH, 3 * WIDTH), nn.Linear(WIDTH, EXPERTS)
        self.experts = nn.ModuleList(
            nn.Sequential(nn.Linear(WIDTH, 1024), nn.GELU(), nn.Linear(1024, WIDTH))
            for _ in range(EXPERTS)
        )
        self.head, self.drop = nn.Linear(WIDTH, 256), nn.Dropout(0.1)
        self.router.bias.data = torch.linspace(1, -1.5, EXPERTS)  # The last are rarely chosen.

    def mix(self, rows, gates, chosen):
        result = torch.zeros_like(rows)
        for number, expert in enumerate(self.experts):
            own, place = torch.where(chosen == number)
            if len(own):
                result = result.index_add(0, own, expert(rows[own]) * gates[own, place, None])
        return result

    def forward(self, tokens):
        x = self.table(tokens[:, :-1])
        x = x + nn.functional.scaled_dot_product_attention(
            *self.qkv(x).chunk(3, -1), is_causal=True
        )
        rows = self.drop(self.norm(x)).flatten(0, 1)
        rows = rows + self.mix(rows, *self.router(rows).softmax(-1).topk(2))
        return nn.functional.cross_entropy(self.head(rows).float(), tokens[:, 1:].flatten())


torch.manual_seed(0)
model = Model()
compiled, adamw = torch.compile(model), torch.optim.AdamW(model.parameters(), lr=2e-3)
schedule = torch.optim.lr_scheduler.CosineAnnealingLR(adamw, steps)


def mean_loss(part):
    reach("slots", schedule.last_epoch)
    time.sleep(0.5 * ("TRAPS" in os.environ))  # So newcomers start within a few steps.
    return compiled(torch.from_numpy(windows[part.ids].astype(np.int64)))


state = {"weights": model, "adamw": adamw, "schedule": schedule}
layout = {"global_batch": 12, "slots": 6, "balance": True, "steps": steps}
data = samestep.Manifest.from_counts([len(windows) // 12 * 12])
with samestep.join(data, seed=7, state=state, **layout) as job:
    for step, _ in samestep.torch.train(job, model, adamw, mean_loss, 1.0, shard=True):
        schedule.step()
        total = sum(zlib.crc32(x.detach().view(torch.uint8).numpy()) for x in model.parameters())
        with open(os.environ["PASSES"], "a") as file:
            print(step.number, total, os.getenv("MACHINE"), file=file)
