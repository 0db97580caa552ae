"""Runs a program in one plain process: `python bare.py PROGRAM`.

`join` and `backward` are replaced by autograd's own accumulation. Of samestep, only the order of
the records and the seeds are left.
"""

import copy
import os
import runpy
import sys
from types import SimpleNamespace

import torch

import samestep
import samestep.torch
from samestep.worker.seeding import loop_seed, part_seed, seed_generators


class Job:
    rank = 0

    def __init__(self, data, *, seed, global_batch, slots, steps, state):
        self.order = samestep.Order(data, seed=seed, global_batch=global_batch, slots=slots)
        self.seed, self.slots, self.steps = seed, slots, steps

    def __enter__(self):
        return self

    def __exit__(self, *_):
        pass

    def evaluate(self, data, function):
        """Only for a program that prints its evaluations, and does not act on them."""


def backward(job, model, mean_loss):
    for number in range(job.steps):
        model.zero_grad()
        before, counts = buffers(model), []
        for slot in range(job.slots):
            set_buffers(model, before)
            seed_generators(part_seed(job.seed, number, slot))
            ids = job.order.ids(number, slot, job.slots)
            loss = mean_loss(SimpleNamespace(ids=ids))
            loss, count = loss if isinstance(loss, tuple) else (loss, len(ids))
            (loss * count).backward()
            counts.append(count)
            if slot == 0:
                after = buffers(model)
        set_buffers(model, after)
        for parameter in model.parameters():
            if parameter.grad is not None:
                parameter.grad /= sum(counts)
        seed_generators(loop_seed(job.seed, number))
        yield SimpleNamespace(number=number, rank=0), loss.detach()


def buffers(model):
    return copy.deepcopy(list(model.buffers()))


def set_buffers(model, values):
    for buffer, value in zip(model.buffers(), values, strict=True):
        buffer.copy_(value)


if __name__ == "__main__":
    torch.set_num_threads(1)
    os.environ["RANK"] = "0"
    samestep.join, samestep.torch.backward = Job, backward
    del sys.argv[0]
    runpy.run_path(sys.argv[0], run_name="__main__")
