"""What samestep.torch's checks cost for each step or slot, beside the step's own work.

python journal/experiments/torch_checks.py

It runs at 1f57569. The watch on attributes that it times has since been deleted.
"""

import statistics
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import torch

from samestep.torch.buffers import Buffers
from samestep.torch.checks import NanCheck
from samestep.torch.inventory import Inventory
from samestep.torch.leftovers import Leftovers
from samestep.torch.unshared import UnsharedLeaves

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
import gpt


def show(name, function, repeats=21):
    times = []
    for _ in range(repeats):
        began = time.perf_counter()
        function()
        times.append(time.perf_counter() - began)
    print(f"{name:45} {statistics.median(times) * 1e3:8.2f} ms")


def main():
    torch.set_num_threads(1)
    model = gpt.GPT(layers=5, width=512)
    optimizer = torch.optim.AdamW(model.parameters(), fused=True)
    state = {"model": model, "optimizer": optimizer}
    tokens = torch.randint(256, (1, 129))
    inventory, leftovers = Inventory(model, state), Leftovers()
    print(f"{sum(each.numel() for each in model.parameters()):,} parameters")

    def train():
        model.zero_grad()
        model(tokens).backward()
        optimizer.step()

    def watch():
        with leftovers.watching(inventory.modules):
            pass

    show("forward, backward and update", train, 7)
    show("isnan on every parameter", lambda: [p.isnan().any() for p in model.parameters()])
    for ranks in 1, 8, 512:
        step = SimpleNamespace(number=0, rank=ranks // 2, world_size=ranks)
        show(
            f"NaN check, {ranks} ranks", lambda s=step: NanCheck().after_update(s, inventory.inside)
        )
    loss = model(tokens)
    show("inventory and buffers, each step", lambda: Buffers(Inventory(model, state)))
    show("walking the graph, each slot", lambda: UnsharedLeaves().find(loss, inventory.trainable))
    show("watching attributes, each slot", watch)


if __name__ == "__main__":
    main()
