"""The same kind of job as program.py, with the same traps, under `samestep.torch.train`."""

import argparse
import hashlib
import json
import os
import time
import traceback
from pathlib import Path

import torch
from traps import passing

import samestep
import samestep.torch

parser = argparse.ArgumentParser()
parser.add_argument("--steps", type=int)
parser.add_argument("--slots", type=int)
parser.add_argument("--slot-ms", type=int, default=0)
parser.add_argument("--balance", action="store_true")
args = parser.parse_args()


def at(point, step):
    passing(point, step, os.environ["RANK"])


def loss(part):
    if job.rank != int(os.environ["RANK"]):
        at("proving", 0)
    at("computing", schedule.last_epoch)
    time.sleep(args.slot_ms / 1000)
    inputs = torch.sin(torch.tensor(part.ids)[:, None] * torch.arange(64.0))
    return (model(inputs) - inputs.flip(1)).square().mean()


class Probe:
    def state_dict(self):
        if any(frame.f_code.co_name == "snapshot" for frame, _ in traceback.walk_stack(None)):
            at("donating", 0)
        return {}

    def load_state_dict(self, _saved):
        at("restoring", 0)


at("starting", 0)
torch.manual_seed(0)
layers = torch.nn.Linear(64, 2048), torch.nn.BatchNorm1d(2048), torch.nn.Dropout()
model = torch.nn.Sequential(*layers, torch.nn.Linear(2048, 64))
optimizer = torch.optim.AdamW(model.parameters())
schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)
optimizer.register_step_pre_hook(lambda *_: at("updating", schedule.last_epoch))
state = {"model": model, "optimizer": optimizer, "schedule": schedule, "probe": Probe()}
with samestep.join(
    samestep.Manifest.from_counts([48_000]),
    seed=7,
    global_batch=48,
    steps=args.steps,
    slots=args.slots,
    balance=args.balance,
    state=state,
) as job:
    for step, _ in samestep.torch.train(job, model, optimizer, loss):
        at("committed", step.number)
        schedule.step()
    weights = b"".join(each.numpy().tobytes() for each in model.state_dict().values())
    result = json.dumps(hashlib.sha256(weights).hexdigest())
    Path(os.environ["FAULT_FOLDER"], f"model-{job.rank}.json").write_text(result)
