"""A frozen table is mapped from a file, and a frozen projection is kept in eight bits."""

import os

import numpy as np
import torch
import trial

import samestep

torch.manual_seed(0)


class Model(torch.nn.Module):
    def __init__(self, path):
        super().__init__()
        table = torch.from_numpy(np.load(path, mmap_mode="r"))
        self.table, self.head = torch.nn.Embedding.from_pretrained(table), trial.mlp()
        self.register_buffer("mixing", torch.randn(8, 8).to(torch.float8_e4m3fn))

    def forward(self, ids):
        return self.head(self.table(ids) @ self.mixing.float())


def loss(part):
    logits = model(torch.from_numpy(part.ids))
    return torch.nn.functional.cross_entropy(logits, trial.batch(part)[1])


np.save(path := f"table-{os.environ['RANK']}.npy", trial.X)
model = Model(path)
optimizer = torch.optim.AdamW(model.head.parameters(), 0.01)
with samestep.join(trial.DATA, state={"model": model, "optimizer": optimizer}, **trial.JOB) as job:
    for step, _ in samestep.torch.train(job, model, optimizer, loss):
        trial.maybe_die(step)
trial.report(job, model)
