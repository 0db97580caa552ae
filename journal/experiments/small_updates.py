"""Times a step whose update is mostly overhead: a tiny model, or many parameter groups.

samestep run --workers 4 --dir RUN journal/experiments/small_updates.py LOOP MODEL

LOOP is train or backward. MODEL is tiny; groups, which has a group for each of 300 tensors; one,
which has them in one group; or a number, which is the width of a model of four layers.
"""

import statistics
import sys
import time
from itertools import pairwise

import torch
from torch import nn

import samestep
import samestep.torch

loop, kind = sys.argv[1:]
shapes = {"tiny": (2, 16, 300), "groups": (150, 128, 50), "one": (150, 128, 50)}
layers, width, steps = shapes.get(kind) or (4, int(kind), 200)
torch.manual_seed(0)
model = nn.Sequential(*(nn.Linear(width, width) for _ in range(layers)))
groups = [{"params": [x], "lr": 1e-3 * 0.99**i} for i, x in enumerate(model.parameters())]
optimizer = torch.optim.AdamW(groups if kind == "groups" else model.parameters())
inputs, ends = torch.randn(64, width), []


def mean_loss(part):
    return (model(inputs[part.ids % 64]) - 1).square().mean()


def plain_loop(job):
    for _ in samestep.torch.backward(job, model, mean_loss):
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        yield optimizer.step()


data, state = samestep.Manifest.from_counts([10**6]), {"model": model, "optimizer": optimizer}
with samestep.join(data, seed=1, global_batch=16, slots=4, steps=steps, state=state) as job:
    shared = loop == "train"
    for _ in (
        samestep.torch.train(job, model, optimizer, mean_loss, 1.0) if shared else plain_loop(job)
    ):
        ends.append(time.perf_counter())
if job.rank == 0:
    median = statistics.median(after - before for before, after in pairwise(ends[10:]))
    print(f"{loop} {kind}: {1000 * median:.2f} ms a step")
