"""What a machine would save if it updated only the slice of the sum that it owns.

It prints one core's time for the update that `train` shares within a machine, by piece size and
for a 64th of it, and for the norms. Run it with OMP_NUM_THREADS=1. See journal/one-update.md.
"""

import sys
import time
from functools import partial
from pathlib import Path

import numpy as np
import torch

from samestep.torch.shared.pieces import cut_share
from samestep.torch.shared.rules import Rule

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
from gpt import GPT

SIZES = dict(enumerate(each.numel() for each in GPT(layers=5, width=512).parameters()))
SUMS, WEIGHTS, MEANS, SQUARES = ([torch.rand(n) for n in SIZES.values()] for _ in range(4))


def update(rule, machines, piece):
    for index, part in cut_share(SIZES, 0, machines, piece):
        weights = WEIGHTS[index][part]
        weights.grad = torch.from_numpy(np.divide(SUMS[index][part].numpy(), 512.0)).mul_(0.5)
        state = {"exp_avg": MEANS[index][part], "exp_avg_sq": SQUARES[index][part]}
        rule.apply({weights: {"step": torch.tensor(3.0), **state}})


def norms():
    for total in SUMS:
        torch.linalg.vector_norm(total / 512.0)


def core_ms(work):
    times = []
    for _ in range(7):
        began = time.thread_time()
        work()
        times.append(time.thread_time() - began)
    return f"{1000 * np.median(times):6.1f}"


print("norms", core_ms(norms))
for fused in (False, True):
    optimizer = torch.optim.AdamW([torch.zeros(1)], fused=fused)
    rule = Rule(optimizer, optimizer.param_groups[0])
    print("fused" if fused else "looped")
    for bits in (14, 16, 17, 18, 20):
        print(f"  all, in pieces of 2**{bits}", core_ms(partial(update, rule, 1, 1 << bits)))
    print("  a 64th", core_ms(partial(update, rule, 64, 1 << 17)))
largest, total = max(SIZES.values()), sum(SIZES.values())
print(f"the largest tensor is {largest * 64 / total:.1f} times a 64th of the model")
