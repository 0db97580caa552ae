"""Rank 0 also saves its own checkpoints, and exports the best model by a variable of its own."""

import argparse
from pathlib import Path

import torch
import trial

import samestep

torch.manual_seed(0)


def main(args):
    model = trial.mlp(args.width)
    optimizer = torch.optim.AdamW(model.parameters(), args.lr)
    state, args.best = {"model": model, "optimizer": optimizer}, float("inf")
    args.out.mkdir(exist_ok=True)
    with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
        for step, loss in samestep.torch.train(job, model, optimizer, trial.loss_of(model)):
            trial.maybe_die(step)
            if job.rank == 0 and loss.item() < args.best:
                args.best = loss.item()
                with job.unhurried():
                    saved = {key: value.state_dict() for key, value in state.items()}
                    torch.save(saved | {"args": args}, args.out / f"best-{step.number}.pt")
    trial.report(job, model)


parser = argparse.ArgumentParser()
parser.add_argument("--width", type=int, default=16)
parser.add_argument("--lr", type=float, default=0.01)
parser.add_argument("--out", type=Path, default="out")
main(parser.parse_args())
