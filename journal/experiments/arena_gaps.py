"""How much of the arena lies in gaps, for the large target's pieces? It touches no memory.

A step adds blocks of 1, 4 and 4 slots. A finished block's pieces leave in random order, while the
next block takes room as the gate would give it. Then come the differences. See ../arena.md.
"""

import random
import sys
from pathlib import Path
from types import SimpleNamespace

import torch

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
from gpt import GPT

from samestep.core.shards.cut import Tensor, cut, length
from samestep.transport import arena as module

with torch.device("meta"):
    model = GPT(layers=18, width=2240, vocabulary=119_048, context=64, dropout=0)
    model.head = torch.nn.Linear(2240, 119_048, bias=False)
tensors = [Tensor(name, "bfloat16", x.shape, False) for name, x in model.named_parameters()]
sizes = [2 * length(piece) for piece in cut(tensors)][::-1]
numbers, draws = iter(range(10**9)), random.Random(0)
module.lasting_region = lambda size: SimpleNamespace(
    id=next(numbers), size=size, lend=lambda size, lease, start: (size, lease)
)


def measure(rounds):
    arena, used, peak, unsent, found = module.Arena(None), 0, 0, [], []
    room = sum(sizes) * (2.2 if rounds else 3.2)

    def take(size):
        nonlocal used, peak
        while unsent and used + size > room:
            used -= unsent.pop(draws.randrange(max(len(unsent) - 200, 0), len(unsent)))[0]
        used += size
        peak = max(peak, used)
        return arena.take(size)

    for _ in range(20):
        for block in 1, 4, 4:
            stacks = [[] for _ in sizes]
            for slot in range(block):
                for size, stack in zip(sizes, stacks, strict=True):
                    if not (rounds and slot % 2):
                        stack.append(take(size * (1 + slot % 2)))
                    while len(stack) > (slot + 1).bit_count():
                        used -= stack.pop(-1 if slot == 3 else -2)[0]
                    if slot == block - 1:
                        unsent.insert(0, stack.pop())
        differences = [take(int(size * draws.uniform(0.15, 0.3))) for size in sizes]
        differences.clear()
        used, unsent[:] = 0, []
        found.append(arena.size / peak)
    print(
        f"{rounds=}: {peak / 2**30:.2f} GiB used, and the arena {found[0]:.3f} times that", end=""
    )
    print(f" after one step, {found[-1]:.3f} after twenty")


measure(rounds=True)
measure(rounds=False)
