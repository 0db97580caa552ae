"""What a slot's backward pass costs at the large target's size, with no network and no agent.

    LD_PRELOAD=src/samestep/system/_kept.abi3.so python backward_pages.py

It runs `ShardedOptimizer.sending` on large_job.py's simulated gradients, and adds them to memory
that is already there. It prints the backward thread's figures for a slot after the first. Run it
with a worker's `MALLOC_` variables. It needs 5 GiB.
"""

import resource
import sys
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import torch

sys.path.insert(0, str(Path(__file__).parents[2] / "benchmarks"))
from large_job import GPT, simulated_loss

from samestep.core.reduce import arithmetic
from samestep.core.shards.cut import LONGEST
from samestep.state.state import State
from samestep.state.tensors import as_array
from samestep.torch.buckets import Reentry
from samestep.torch.sharded.courier import Courier
from samestep.torch.sharded.optimizer import ShardedOptimizer
from samestep.torch.sharded.parameters import Parameters

SLOTS = 3


def contribute(_part, _name, values, start):
    total = sums[start // LONGEST % len(sums), : len(values)]
    arithmetic.fold(total, (total, as_array(values)), b"\0\1", "sum", leaves=1)


def timed(method):
    def call(*arguments):
        began = time.perf_counter()
        method(*arguments)
        waits[method.__name__] += (time.perf_counter() - began) / SLOTS

    return call


torch.set_num_threads(1)
with torch.device("meta"):
    model = GPT(layers=18, width=2240, vocabulary=119_048, context=64, dropout=0)
    model.head = torch.nn.Linear(2240, 119_048, bias=False)
for each in model.bfloat16().to_empty(device="cpu").parameters():
    each.data.fill_(0.01)
optimizer = torch.optim.SGD(model.parameters())
first, state = Parameters(model, optimizer), State({"m": model, "o": optimizer})
shards = ShardedOptimizer(model, optimizer, first, state, lambda: None, 3)
shards.sharded = SimpleNamespace(contribute=contribute, finish=lambda _: None)
sums = np.ones((64, LONGEST), arithmetic.DTYPES["bfloat16"])
Courier.carry, Courier.__exit__ = timed(Courier.carry), timed(Courier.__exit__)
for slots in 1, SLOTS:
    waits, was = Counter(), resource.getrusage(resource.RUSAGE_THREAD)
    for _ in range(slots):
        loss, reentry = simulated_loss(model, [1], 3.5), Reentry()
        with shards.sending(None, 1.0, set(), reentry), reentry.watching(loss):
            loss.backward()
now = resource.getrusage(resource.RUSAGE_THREAD)
print(
    f"{(now.ru_minflt - was.ru_minflt) // SLOTS:,} faults, "
    f"kernel {(now.ru_stime - was.ru_stime) / SLOTS:.2f} s, "
    f"user {(now.ru_utime - was.ru_utime) / SLOTS:.2f} s, "
    f"waits {waits['carry']:.2f} s and at the end {waits['__exit__']:.2f} s, "
    f"peak {now.ru_maxrss / 2**20:.2f} GiB"
)
