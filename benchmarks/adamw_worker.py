"""A tiny model with AdamW and clipping, for `samestep run` or torchrun. It trains until killed.

Under torchrun a restart loads no checkpoint, which flatters torchrun's gap.
"""

import argparse
import os
import time
from collections.abc import Callable, Iterator
from itertools import count

import torch
import torch.distributed as dist

import samestep
import samestep.torch

Loss = Callable[[torch.nn.Module], torch.Tensor]


def parser() -> argparse.ArgumentParser:
    own = argparse.ArgumentParser(description=__doc__)
    own.add_argument("--times", required=True, help="rank 0 appends each step's number and time")
    own.add_argument("--steps", type=int, default=10**9, help="where samestep's job ends")
    own.add_argument("--slots", type=int, help="for samestep")
    own.add_argument("--balance", action="store_true", help="for samestep")
    return own


def join_torchrun() -> None:
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    rank, ranks = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
    # torchrun's store outlives a restart, so without a prefix ranks would dial their dead peers.
    shared = dist.TCPStore("127.0.0.1", int(os.environ["MASTER_PORT"]))
    store = dist.PrefixStore(os.environ["TORCHELASTIC_RESTART_COUNT"], shared)
    dist.init_process_group("gloo", store=store, rank=rank, world_size=ranks)


def ddp_steps(model: torch.nn.Module, loss: Loss) -> Iterator[int]:
    join_torchrun()
    wrapped = torch.nn.parallel.DistributedDataParallel(model)
    for step in count():
        model.zero_grad()
        loss(wrapped).backward()
        yield step


def samestep_steps(
    model: torch.nn.Module, optimizer: torch.optim.Optimizer, loss: Loss, given: argparse.Namespace
) -> Iterator[int]:
    data, state = samestep.Manifest.from_counts([10**9]), {"model": model, "optimizer": optimizer}
    options = {"steps": given.steps, "slots": given.slots, "balance": given.balance}
    with samestep.join(data, seed=7, global_batch=64, state=state, **options) as job:
        for step, _ in samestep.torch.backward(job, model, lambda part: loss(model)):
            yield step.number


def train(model: torch.nn.Module, loss: Loss, given: argparse.Namespace) -> None:
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4, fused=True)
    if "TORCHELASTIC_RUN_ID" in os.environ:
        steps = ddp_steps(model, loss)
    else:
        steps = samestep_steps(model, optimizer, loss, given)
    for step in steps:
        if os.environ["RANK"] == "0":
            with open(given.times, "a") as file:
                file.write(f"{step} {time.time():.6f}\n")
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()


if __name__ == "__main__":
    torch.manual_seed(0)
    tiny = torch.nn.Sequential(torch.nn.Linear(32, 64), torch.nn.GELU(), torch.nn.Linear(64, 1))
    train(
        tiny, lambda model: (model(torch.randn(16, 32)) - 1).square().mean(), parser().parse_args()
    )
