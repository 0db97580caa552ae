"""A GPT of any size with AdamW and clipping, under samestep or under a peer on Gloo.

Its embedding and its head are a third of it. Give it to `samestep run`, `launch` or `agent`. For a
peer, give it to torchrun with --system. Rank 0 prints when each step ends.

The compute is real, unless --simulate is given. Then no forward pass runs: a slot takes that many
seconds, mostly asleep, and gives each tensor a dense gradient in the order of a backward pass.
"""

import argparse
import os
import sys
import time
from contextlib import nullcontext
from pathlib import Path

import numpy as np
import torch
from torch import distributed, nn

import samestep
import samestep.torch

sys.path.insert(0, str(Path(__file__).parents[1] / "examples"))
from gpt import GPT

SEED, CLIP, SETTINGS = 7, 1.0, {"lr": 1e-4, "fused": True}
# With no momentum, every simulated step moves the weights as far. This far, their differences pack
# no better than real AdamW's at a rate of 3e-4. large_packing.py checks that.
SIMULATED_SETTINGS = SETTINGS | {"lr": 9e-5, "betas": (0.0, 0.999)}
MANIFEST = samestep.Manifest.from_counts([1_000_000])


def make_model(args):
    """It is made in its final dtype, so a bfloat16 model never takes more than its own size."""
    parameters = args.millions * 1e6
    width = max(round((parameters * 7) ** (1 / 3) / 64), 1) * 64
    vocabulary, layers = round(parameters / 6 / width), max(round(parameters / 18 / width**2), 1)
    with torch.device("meta"):
        model = GPT(
            layers=layers, width=width, vocabulary=vocabulary, context=args.tokens, dropout=0
        )
        model.head = nn.Linear(width, vocabulary, bias=False)
    model.to(getattr(torch, args.dtype)).to_empty(device="cpu")
    torch.manual_seed(0)
    for name, each in model.named_parameters():
        nn.init.normal_(each, mean=float(each.ndim == 1 and "weight" in name), std=0.02)
    return model


def loss_of(model, ids):
    gpt = getattr(model, "module", model)
    shape = len(ids), gpt.positions.num_embeddings + 1
    tokens = np.random.default_rng(ids).integers(gpt.tokens.num_embeddings, size=shape)
    return model(torch.from_numpy(tokens)).float()


class Simulated(torch.autograd.Function):
    """One tensor's link in a chain. Its gradient is its own values, moved along by `shift`."""

    @staticmethod
    def forward(context, loss, weights, shift, seconds):
        context.given = weights.detach(), shift, seconds
        return loss.clone()

    @staticmethod
    def backward(context, of_loss):
        (weights, shift, seconds), began = context.given, time.perf_counter()
        gradient = weights.flatten().roll(shift)
        gradient[::64] *= 32  # Normal values alone would pack a little too well.
        time.sleep(max(began + seconds - time.perf_counter(), 0))
        return of_loss, gradient.view(weights.shape), None, None


def simulated_loss(model, ids, seconds):
    loss, size = torch.zeros(()), sum(each.numel() for each in model.parameters())
    time.sleep(seconds / 3)
    for each in model.parameters():
        loss = Simulated.apply(loss, each, int(ids[0]), 2 / 3 * seconds * each.numel() / size)
    return loss


def samestep_steps(args, model):
    settings = SETTINGS if args.simulate is None else SIMULATED_SETTINGS
    optimizer = torch.optim.AdamW(model.parameters(), **settings)
    state = {"model": model, "optimizer": optimizer}
    layout = {"slots": args.slots, "steps": args.steps, "balance": args.balance}
    sharding = {"shard": True, "copies": args.copies, "round_sums": args.round_sums}
    sharding = sharding if args.system == "sharded" else {}

    def mean_loss(part):
        if args.simulate is None:
            return loss_of(model, part.ids)
        return simulated_loss(model, part.ids, args.simulate)

    with samestep.join(MANIFEST, seed=SEED, global_batch=args.slots, state=state, **layout) as job:
        for step, loss in samestep.torch.train(job, model, optimizer, mean_loss, CLIP, **sharding):
            if step.number == args.checkpoint:
                job.checkpoint("timed")
            report(job.rank, step.number, loss, step.metrics["grad_norm"])


def peer_steps(args, model):
    from torch.distributed import device_mesh, fsdp, optim

    distributed.init_process_group("gloo")
    rank, world, is_fsdp = (
        distributed.get_rank(),
        distributed.get_world_size(),
        "fsdp" in args.system,
    )
    if is_fsdp:  # Its fastest form: one gather and one reduction a step.
        mesh = device_mesh.init_device_mesh("cpu", (world,))
        for each in model.tokens, *model.blocks, model.head, model:
            fsdp.fully_shard(each, mesh=mesh, reshard_after_forward=False)
        optimizer = torch.optim.AdamW(model.parameters(), **SETTINGS)
    else:
        model = nn.parallel.DistributedDataParallel(
            model, gradient_as_bucket_view=True, init_sync=False
        )
        optimizer = optim.ZeroRedundancyOptimizer(model.parameters(), torch.optim.AdamW, **SETTINGS)
    order = samestep.Order(MANIFEST, seed=SEED, global_batch=args.slots)
    for number in range(args.steps):
        total, own = torch.zeros(()), range(rank, args.slots, world)
        for slot in own:
            if is_fsdp:
                model.set_requires_gradient_sync(slot == own[-1])
                model.set_reshard_after_backward(slot == own[-1])
            with nullcontext() if is_fsdp or slot == own[-1] else model.no_sync():
                loss = loss_of(model, order.ids(number, slot, args.slots)) / args.slots
                (loss * world).backward()
            total += loss.detach()
        norm = nn.utils.clip_grad_norm_(model.parameters(), CLIP)
        optimizer.step()
        optimizer.zero_grad()
        distributed.all_reduce(total)
        report(rank, number, total, norm.full_tensor() if is_fsdp else norm)
    distributed.barrier()
    distributed.destroy_process_group()


def report(rank, number, loss, norm):
    if rank == 0:
        print(f"step {number} at {time.time():.3f} loss {loss:.6f} norm {norm:.6f}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--system", choices=["sharded", "unsharded", "fsdp2", "zero1"], default="sharded"
    )
    parser.add_argument("--millions", type=float, default=1600, help="of parameters")
    parser.add_argument("--dtype", choices=["float32", "bfloat16"], default="float32")
    parser.add_argument("--slots", type=int, default=8, help="micro-batches in a step")
    parser.add_argument("--tokens", type=int, default=64, help="in each micro-batch")
    parser.add_argument("--steps", type=int, default=7)
    parser.add_argument("--copies", type=int, default=3, help="of the sharded state")
    parser.add_argument("--balance", action="store_true")
    parser.add_argument("--round-sums", action="store_true")
    parser.add_argument("--simulate", type=float, metavar="SECONDS", help="that a slot takes")
    parser.add_argument("--checkpoint", type=int, help="the step after which samestep saves one")
    given = parser.parse_args()
    gpt = make_model(given)
    if os.environ.get("RANK", "0") == "0":
        print(f"weights of {sum(each.nbytes for each in gpt.parameters())} bytes", flush=True)
    (samestep_steps if "sharded" in given.system else peer_steps)(given, gpt)
