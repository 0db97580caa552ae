"""The main job under torchrun. A restart loads no checkpoint, which flatters torchrun's gap."""

import os

import gloo
import peer
import torch.distributed as dist
from options import parse, parser

options, _ = parse(parser(__doc__))
os.environ["GLOO_SOCKET_IFNAME"] = "lo"
rank, ranks = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
# torchrun's store outlives a restart, so without a prefix ranks would dial their dead peers.
shared = dist.TCPStore(gloo.LOOPBACK, int(os.environ["MASTER_PORT"]))
store = dist.PrefixStore(os.environ["TORCHELASTIC_RESTART_COUNT"], shared)
dist.init_process_group("gloo", store=store, rank=rank, world_size=ranks)
peer.run(options, "torchrun", gloo.flat, rank=rank, ranks=ranks, in_place=True)
dist.destroy_process_group()
