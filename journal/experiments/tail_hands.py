"""A holder's trials, updates and new weights, by the number of its threads, with no agent.

    MALLOC_MMAP_THRESHOLD_=33554432 MALLOC_TRIM_THRESHOLD_=268435456 python tail_hands.py

Those are a worker's settings. The pieces have the large target's size, and AdamW updates them.
"""

import math
import resource
import time
from collections import deque

import numpy as np
import torch

from samestep.core.messages.shards import Build, NewWeights, PieceSum, Update, Writing
from samestep.state.tensors import as_array
from samestep.torch.sharded.update import PieceUpdate
from samestep.worker.sharded.holder import Holder, StepUpdate
from samestep.worker.sharded.weights import Weights

PIECES = range(64)


class Agent:
    def __init__(self):
        self.orders, self.answers = deque(), []
        self.receive, self.flush = self.orders.popleft, bool

    def has_next(self, _kind):
        return bool(self.orders)

    def queue(self, _done, data):
        self.answers.append(data)

    def give(self, holder, orders):
        """Returns the answers, and a piece's milliseconds, CPU milliseconds and page faults."""
        self.orders += orders
        self.answers, before = [], used()
        while self.orders:
            holder.serve(*self.receive())
        return self.answers, (used() - before) / len(PIECES)


def used():
    faults = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
    return np.array([1000 * time.perf_counter(), 1000 * time.process_time(), faults])


def updates(writing, rate):
    for piece in PIECES:
        yield from ((PieceSum(), sums), (Update(piece, writing, rate), states[piece]))


torch.set_num_threads(1)
values = torch.randn(1 << 21) / 50
parameter, agent = torch.nn.Parameter(values.bfloat16().repeat(len(PIECES))), Agent()
update = PieceUpdate(torch.optim.AdamW([parameter], 1e-4, fused=True), {parameter: "w"})
weights, sums = Weights({"w": as_array(parameter)}, (), 1), as_array(values.roll(1).bfloat16())
sums = sums.view(np.uint8)
states = agent.give(Holder(agent, weights, update.first, 0, 1), [(Build(x), None) for x in PIECES])[
    0
]
for count in (1, 2, 4) * 3:
    holder, found = Holder(agent, weights, update.first, 0, count), {}
    holder.update = StepUpdate(update.for_step(1, 0.5), 0, np.ones(1, np.uint8))
    for kind, rate in ("coded", 0), ("whole", math.inf):
        made, found[f"trial, {kind}"] = agent.give(holder, updates(Writing.NOWHERE, rate))
        found["update"] = agent.give(holder, updates(Writing.IN_PLACE, rate))[1]
        orders = [(NewWeights(piece), made[piece]) for piece in PIECES]
        found[f"apply, {kind}"] = agent.give(holder, orders)[1]
    print(count, *(f"{x} {a:.1f} ({b:.1f}, {c:.0f})" for x, (a, b, c) in found.items()), sep=" | ")
