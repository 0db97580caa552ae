"""Saves the state of `checkpoint_worker.py` with torch.distributed.checkpoint, under torchrun."""

import sys
import time

import torch
import torch.distributed as dist
from torch.distributed.checkpoint.state_dict_saver import save

folder, size, repeats = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
dist.init_process_group("gloo")
torch.manual_seed(0)
state = {str(number): torch.rand(4 << 20) for number in range(size >> 24)}
for repeat in range(repeats + 1):  # The first only warms up.
    dist.barrier()
    began = time.monotonic()
    save(state, checkpoint_id=f"{folder}/{repeat}")
    if repeat and dist.get_rank() == 0:
        print("seconds", time.monotonic() - began)
dist.destroy_process_group()
