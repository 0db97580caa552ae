"""A GPT with tied, frozen and thawed weights under `shard=True`, with the outside check's traps."""

import argparse
import sys
from pathlib import Path

import numpy as np
import torch

import samestep
import samestep.torch

ROOT = Path(__file__).resolve().parents[3]
sys.path[:0] = [str(ROOT / "examples"), str(ROOT / "tests")]
from gpt import GPT  # noqa: E402
from promises import records  # noqa: E402
from promises.worker import with_traps  # noqa: E402

parser = argparse.ArgumentParser()
parser.add_argument("--records")
parser.add_argument("--traps", type=Path)
for name in "steps", "seed", "slots":
    parser.add_argument(f"--{name}", type=int, default=0)
args = parser.parse_args()
record = with_traps(records.Recorder(args.records, "worker"), args.traps)


class Updated(records.Event):
    pass


class Read(records.Event):
    pass


class Yielded(records.Event):
    pass


def update(self, step, function, original=samestep.Sharded.update):
    def trapped(piece):
        function(piece)
        record(Updated())

    original(self, step, trapped)


samestep.Sharded.update = update
torch.manual_seed(0)
TEXT = np.random.default_rng(0).integers(0, 40, 6000)
model = GPT(layers=2, width=96, context=8)
model.rare = torch.nn.Linear(3, 9001)
model.to(torch.bfloat16)
model.positions.requires_grad_(False)
model.blocks[0].mlp.requires_grad_(False)
optimizer = torch.optim.AdamW(model.parameters(), lr=3e-3, amsgrad=args.seed % 2 == 0)
scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 0.99**step)


def mean_loss(part):
    record(Read())
    loss = model(torch.from_numpy(TEXT[part.ids[:, None] + np.arange(9)]).long()).float()
    if part.slot == scheduler.last_epoch % 17:
        loss = loss + model.rare(torch.randn(4, 3).bfloat16()).float().square().mean()
    return loss


state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
data = samestep.Manifest.from_counts([5000])
layout = {"slots": args.slots, "balance": args.seed % 4 < 2, "steps": 10**6}
sharding = {"shard": True, "copies": 2, "round_sums": args.seed % 3 != 0}
with samestep.join(data, seed=5, global_batch=29, state=state, **layout) as job:
    for step, _ in samestep.torch.train(job, model, optimizer, mean_loss, 0.5, **sharding):
        record(Yielded())
        scheduler.step()
        model.blocks[0].mlp.requires_grad_(step.number % 14 >= 7)  # Thaws and freezes, in turn.
        model.tokens.weight.data.clamp_(-0.05, 0.05)
        if step.number == args.steps - 1:
            break
