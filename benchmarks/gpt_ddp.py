"""The work of `gpt_job.py` under DistributedDataParallel on Gloo. Give this script to `torchrun`.

Set GLOO_SOCKET_IFNAME to the network's interface. With `--alone` the ranks exchange nothing, which
shows what the machines can compute.
"""

import argparse

import gpt_work
import torch
from timeline import Timeline
from torch import distributed
from torch.nn.parallel import DistributedDataParallel

import samestep
from samestep.worker.seeding import part_seed, seed_generators


def main(args: argparse.Namespace) -> None:
    torch.set_num_threads(1)
    model, optimizer = gpt_work.model_and_optimizer(args)
    distributed.init_process_group("gloo")
    rank, world_size = distributed.get_rank(), distributed.get_world_size()
    wrapped = model
    if not args.alone:
        # Every rank has made the same weights, so they need no broadcast.
        wrapped = DistributedDataParallel(model, gradient_as_bucket_view=True, init_sync=False)
    order = samestep.Order(gpt_work.MANIFEST, seed=gpt_work.SEED, global_batch=world_size)
    timeline = Timeline(args.timeline, rank=rank)
    distributed.barrier()
    for step in range(args.steps):
        windows = gpt_work.windows(order.ids(step, rank, world_size), args.tokens)
        seed_generators(part_seed(gpt_work.SEED, step, rank))
        optimizer.zero_grad()
        wrapped(windows).backward()
        timeline.mark("result", step)
        torch.nn.utils.clip_grad_norm_(model.parameters(), gpt_work.CLIP)
        optimizer.step()
        timeline.end_step(step)
    distributed.barrier()
    if rank == 0:
        gpt_work.report(args, model, timeline)
    distributed.destroy_process_group()


if __name__ == "__main__":
    parser = gpt_work.parser(__doc__)
    parser.add_argument("--alone", action="store_true")
    main(parser.parse_args())
