"""Trains a small bfloat16 GPT on the text of Python's library, for journal/streaming-gradients.md.

    samestep run --machines 2 --dir run rounded_sums.py [--round-sums] [--seed 1]

It prints the mean loss of each 25 steps. It also prints how many bytes zstd needs for a step's new
weights, as they are and as differences from the old ones, with each byte of a weight apart.
"""

import argparse
import sys
import sysconfig
from pathlib import Path

import numpy as np
import torch

import samestep
import samestep.torch
from samestep.system.zstd import zstd

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
from gpt import GPT

parser = argparse.ArgumentParser()
parser.add_argument("--round-sums", action="store_true")
parser.add_argument("--seed", type=int, default=0)
args = parser.parse_args()

files = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
text = np.frombuffer(b"".join(each.read_bytes() for each in files), np.uint8)
windows = text[: len(text) // 33 * 33].reshape(-1, 33)
torch.manual_seed(0)
model = GPT(layers=2, width=64, context=32, dropout=0).bfloat16()
optimizer = torch.optim.AdamW(model.parameters(), lr=2e-3)


def mean_loss(part):
    tokens = torch.from_numpy(windows[part.ids]).long()
    x = model.tokens(tokens[:, :-1]) + model.positions.weight
    logits = model.head(model.norm(model.blocks(x))).float()
    return torch.nn.functional.cross_entropy(logits.flatten(0, 1), tokens[:, 1:].flatten())


def bits():
    return torch.cat([each.detach().flatten() for each in model.parameters()]).view(torch.int16)


def packed(values):
    planes = values.numpy().view(np.uint8).reshape(-1, 2).T
    return sum(len(zstd.compress(each.tobytes(), 1)) for each in planes) / planes.size


state = {"model": model, "optimizer": optimizer, "losses": [], "old": bits()}
data, layout = samestep.Manifest.from_counts([len(windows)]), {"slots": 32, "steps": 200}
with samestep.join(data, seed=args.seed, global_batch=32, state=state, **layout) as job:
    sharding = {"shard": True, "round_sums": args.round_sums}
    for step, loss in samestep.torch.train(job, model, optimizer, mean_loss, 1.0, **sharding):
        state["losses"].append(float(loss))
        if step.number % 25 == 24 and not job.rank:
            change = bits() - state["old"]
            sizes = f"{packed(bits()):.2f} {packed(change << 1 ^ change >> 15):.2f}"
            print(step.number + 1, f"{np.mean(state['losses'][-25:]):.4f}", sizes)
        state["old"] = bits()
