"""Runs a program's plain twin: `python plain.py PROGRAM`.

It is two ordinary processes, which swap their slots' values through a pipe. Of samestep, only the
order of the records and the seeds are left. Gradients are autograd's own.
"""

import contextlib
import multiprocessing
import os
import pickle
import runpy
import sys
from pathlib import Path

import numpy as np

import samestep
from samestep.worker.seeding import generators_kept, loop_seed, part_seed, seed_generators

OPERATIONS = {
    "sum": sum,
    "mean": lambda values: sum(values) / len(values),
    "min": min,
    "gather": np.stack,
}


def both(mine):
    """Rank 0's list and then rank 1's."""
    if rank == 0:
        pipe.send_bytes(pickle.dumps(mine))
        return mine + pickle.loads(pipe.recv_bytes())
    theirs = pickle.loads(pipe.recv_bytes())
    pipe.send_bytes(pickle.dumps(mine))
    return theirs + mine


def summed(results):
    return {key: sum(each[key] for each in results) for key in sorted(results[0])}


class Part:
    def __init__(self, ids, seed, slot=0, given=None):
        self.ids, self.seed, self.slot, self._given = ids, seed, slot, given
        seed_generators(seed)

    def contribute(self, key, value, *, op="sum", group=None):
        self._given.setdefault((key, group), (OPERATIONS.get(op, op), []))[1].append(value)

    def gather(self, key, value):
        self.contribute(key, value, op="gather")

    def broadcast(self, key, value, *, root):
        self.contribute(key, value, op=lambda values: values[root])


class Step:
    def __init__(self, job, number):
        self.number, self.epoch, self.rank = number, job.order.epoch(number), rank
        self._job, self._given = job, {}

    @property
    def parts(self):
        job = self._job
        for slot in np.array_split(range(job.slots), 2)[rank].tolist():
            ids = job.order.ids(self.number, slot, job.slots)
            yield Part(ids, part_seed(job.seed, self.number, slot), slot, self._given)

    def result(self, key, *, group=None):
        """A group must lie on one rank."""
        operation, values = self._given[key, group]
        return operation(values if group else both(values))


class Job(contextlib.AbstractContextManager):
    unhurried = contextlib.nullcontext

    def __init__(self, data, *, seed, global_batch, state, slots=2, steps=None, epochs=1):
        self.order = samestep.Order(data, seed=seed, global_batch=global_batch, slots=slots)
        self.rank, self.seed, self.slots = rank, seed, slots
        self._count = steps or self.order.steps_in(epochs)

    def __exit__(self, *_):
        pass

    def checkpoint(self, name):
        pass

    def steps(self, body):
        for number in range(self._count):
            value = body(step := Step(self, number))
            seed_generators(loop_seed(self.seed, number))
            yield step, value

    def map_reduce(self, function):
        return self.steps(lambda step: summed(both(list(map(function, step.parts)))))

    def evaluate(self, data, function, *, batch=32, name=None):
        cuts = range(batch, data.records, batch)
        batches = list(enumerate(np.split(np.arange(data.records), cuts)))
        mine = batches[rank::2] if name else batches
        with generators_kept():
            results = [function(Part(ids, part_seed(self.seed, -1, slot))) for slot, ids in mine]
        return summed(both(results) if name else results)


def backward(job, model, mean_loss):
    def buffers():
        return [each.to(float, copy=True) for each in model.buffers()]

    def set_buffers(values):
        for buffer, value in zip(model.buffers(), values, strict=True):
            buffer.data.copy_(value)

    def body(step):
        model.zero_grad()
        before, slots = buffers(), []
        for part in step.parts:
            set_buffers(before)
            loss = mean_loss(part)
            loss, count = loss if isinstance(loss, tuple) else (loss, len(part.ids))
            (loss * count).backward()
            slots.append((count, loss.detach() * count, buffers()))
        counts, losses, after = zip(*both(slots), strict=True)
        set_buffers(after[0])
        for parameter, *grads in zip(model.parameters(), *both([gradients()]), strict=True):
            if grads[0] is not None:
                parameter.grad = sum(grads) / sum(counts)
        return sum(losses) / sum(counts)

    def gradients():
        return [each.grad for each in model.parameters()]

    return job.steps(body)


def train(job, model, optimizer, mean_loss, clip=None):
    for step, loss in backward(job, model, mean_loss):
        if clip:
            sys.modules["torch"].nn.utils.clip_grad_norm_(model.parameters(), clip)
        optimizer.step()
        yield step, loss


if __name__ == "__main__":
    del sys.argv[0]
    samestep.join = Job
    if "samestep.torch" in Path(sys.argv[0]).read_text():
        import torch

        import samestep.torch

        torch.set_num_threads(1)
        torch.optim.SGD([torch.ones(1)])  # Its slow imports need only happen once.
        samestep.torch.backward, samestep.torch.train = backward, train
    ends = multiprocessing.Pipe()
    rank = 0 if (other := os.fork()) else 1
    pipe = ends[rank]
    ends[1 - rank].close()
    os.environ.update(RANK=str(rank), WORLD_SIZE="2")
    with open(f"../printed-{rank}", "w") as printed, contextlib.redirect_stdout(printed):
        runpy.run_path(sys.argv[0], run_name="__main__")
    if other:
        sys.exit(os.waitpid(other, 0)[1] != 0)
