"""The headline job: a GPT of 16.4 million parameters, with AdamW and clipping.

Give this script to `samestep run` or `samestep launch`. Rank 0 prints the time of a step, and the
digest of the final weights. `gpt_ddp.py` trains the same model on the same records with DDP.
"""

import numpy as np  # noqa: F401, I001  (These two come first, so that all workers share them.)
import torch

import argparse
import os

import gpt_work
from timeline import Timeline

import samestep
import samestep.torch


def main(args: argparse.Namespace) -> None:
    model, optimizer = gpt_work.model_and_optimizer(args)
    timeline = Timeline(args.timeline, rank=int(os.environ["RANK"]))

    def loss(part: samestep.Part) -> torch.Tensor:
        return timeline.timed_pass(lambda: model(gpt_work.windows(part.ids, args.tokens)))

    def plain_loop(job: samestep.Job):
        for step, mean in samestep.torch.backward(job, model, loss):
            torch.nn.utils.clip_grad_norm_(model.parameters(), gpt_work.CLIP)
            optimizer.step()
            yield step, mean

    def marking_results(loop):
        """Both loops run on `job.steps`, and `train` shows a step only after the update."""
        for step, outcome in loop:
            timeline.mark("result", step.number)
            yield step, outcome

    with samestep.join(
        gpt_work.MANIFEST,
        seed=gpt_work.SEED,
        global_batch=args.slots,
        slots=args.slots,
        steps=args.steps,
        state={"model": model, "optimizer": optimizer},
        **({"balance": True} if args.balance else {}),  # Version 0.2.0 does not know the word.
    ) as job:
        unmarked = job.steps  # If it were called after `train` returns, it would be a second loop.
        job.steps = lambda body, **options: marking_results(unmarked(body, **options))
        if args.loop == "train":
            steps = samestep.torch.train(job, model, optimizer, loss, clip=gpt_work.CLIP)
        else:
            steps = plain_loop(job)
        for step, _ in steps:
            timeline.end_step(step.number)
        if job.rank == 0:
            gpt_work.report(args, model, timeline)


if __name__ == "__main__":
    parser = gpt_work.parser(__doc__)
    parser.add_argument("--slots", type=int, required=True, help="one record each: the workers")
    parser.add_argument("--loop", choices=["plain", "train"], default="train")
    parser.add_argument("--balance", action="store_true")
    main(parser.parse_args())
