"""A GPT of two million bfloat16 weights, whose sharded state is six times their size."""

import argparse
import hashlib
import json
import os
import sys
from pathlib import Path

import numpy as np
import torch
from traps import passing

import samestep
import samestep.torch

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
from gpt import GPT

parser = argparse.ArgumentParser()
parser.add_argument("--steps", type=int, default=16)
options = parser.parse_args()

TEXT = np.frombuffer(Path(__file__).with_name("cluster.py").read_bytes(), np.uint8)
torch.manual_seed(0)
model = GPT(layers=3, width=240, context=8).to(torch.bfloat16)
optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
state = {"model": model, "optimizer": optimizer, "losses": []}


def mean_loss(part):
    passing("computing", len(state["losses"]), job.rank)
    return model(torch.from_numpy(TEXT[part.ids[:, None] + np.arange(9)]).long()).float()


passing("starting", 0, int(os.environb.get(b"RANK", b"0")))
data = samestep.Manifest.from_counts([5000])
layout = {"slots": 7, "balance": True, "steps": options.steps}
with samestep.join(data, seed=5, global_batch=14, state=state, **layout) as job:
    for step, loss in samestep.torch.train(
        job, model, optimizer, mean_loss, 1.0, shard=True, copies=2
    ):
        state["losses"].append(float(loss))
        passing("committed", step.number, job.rank)
bits = hashlib.sha1(b"".join(x.float().numpy().tobytes() for x in model.state_dict().values()))
text = json.dumps({"bits": bits.hexdigest(), "losses": state["losses"]})
Path(f"model-{job.rank}.json").write_text(text)
