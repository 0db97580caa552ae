"""A small transformer under samestep.torch.train. It prints its median step."""

import time

import numpy as np
import torch

import samestep

torch.manual_seed(0)
layer = torch.nn.TransformerEncoderLayer(128, 4, 512, dropout=0, batch_first=True)
model = torch.nn.TransformerEncoder(layer, 4)
optimizer = torch.optim.AdamW(model.parameters())
state = {"model": model, "optimizer": optimizer}


def loss(part):
    return model(torch.ones(len(part.ids), 32, 128)).square().mean(), len(part.ids)


data, times = samestep.Manifest.from_counts([10_000]), []
with samestep.join(data, seed=1, global_batch=16, slots=4, steps=100, state=state) as job:
    for _ in samestep.torch.train(job, model, optimizer, loss):
        times.append(time.perf_counter())
    if job.rank == 0:
        print(f"p50 {np.median(np.diff(times[10:])) * 1000:.2f} ms")
