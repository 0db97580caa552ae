"""Time a step whose batch takes work to make, with `prepare=` and with torch's DataLoader.

    samestep run --workers 1 --dir RUN benchmarks/prepare_vs_loader.py prepare|loader [options]

Both run inside the same job, so only the loading differs. The model stands for an accelerator: it
reads the batch once, and then sleeps.
"""

import argparse
import time

import numpy as np
import torch
from torch.utils.data import DataLoader

import samestep
import samestep.torch

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("system", choices=["prepare", "loader"])
parser.add_argument("--processes", type=int, default=4)
parser.add_argument("--batch", type=int, default=64)
parser.add_argument("--side", type=int, default=224, help="of each image")
parser.add_argument("--model-ms", type=float, default=0)
parser.add_argument("--steps", type=int, default=120)
args = parser.parse_args()


class Images:
    def __len__(self):
        return args.batch * args.steps

    def __getitem__(self, index):
        return torch.rand(3, args.side, args.side)


def prepare(part):
    return torch.stack([images[index] for index in part.ids])


def mean_loss(part):
    batch = part.prepared if args.system == "prepare" else next(loader)
    time.sleep(args.model_ms / 1000)
    return model(batch.mean()[None]).square().mean()


images, model, ends = Images(), torch.nn.Linear(1, 1), []
optimizer = torch.optim.SGD(model.parameters())
options = {"prepare": prepare, "preparers": args.processes}
if args.system == "loader":
    loader, options = iter(DataLoader(images, args.batch, num_workers=args.processes)), {}
data, state = samestep.Manifest.from_counts([len(images)]), {"model": model, "optimizer": optimizer}
with samestep.join(data, seed=0, global_batch=args.batch, state=state) as job:
    for _ in samestep.torch.train(job, model, optimizer, mean_loss, **options):
        ends.append(time.perf_counter())
times = 1000 * np.diff(ends[len(ends) // 6 : -len(ends) // 6])
print(f"{args.system}: mean {times.mean():.1f} ms a step, longest {times.max():.0f}")
