"""What `gpt_job.py` and `gpt_ddp.py` share: the model, the records and the report."""

import argparse
import hashlib
import sys
from pathlib import Path

import numpy as np
import torch
from timeline import Timeline, describe_steps

import samestep

sys.path.insert(0, str(Path(__file__).parents[1] / "examples"))
from gpt import GPT

SEED, CLIP = 7, 1.0
MANIFEST = samestep.Manifest.from_counts([100_000_000])


def parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--timeline", type=Path, required=True, help="a new file on each machine")
    parser.add_argument("--steps", type=int, default=60)
    parser.add_argument("--warmup", type=int, default=20, help="how many of them are not timed")
    parser.add_argument("--tokens", type=int, default=128, help="in a record")
    parser.add_argument("--adamw", choices=["default", "fused"], default="fused")
    return parser


def model_and_optimizer(args: argparse.Namespace) -> tuple[GPT, torch.optim.Optimizer]:
    torch.manual_seed(0)
    model = GPT(layers=5, width=512)
    fused = args.adamw == "fused" or None
    return model, torch.optim.AdamW(model.parameters(), lr=1e-4, fused=fused)


def windows(ids: np.ndarray, tokens: int) -> torch.Tensor:
    return torch.from_numpy((ids[:, None] + np.arange(tokens + 1) ** 2) % 256)


def report(args: argparse.Namespace, model: GPT, timeline: Timeline) -> None:
    """Equal digests mean equal weights. DDP adds in another order, so compare it by the loss."""
    data = b"".join(tensor.numpy().tobytes() for tensor in model.state_dict().values())
    with torch.no_grad():
        loss = model.eval()(windows(np.arange(2), args.tokens)).item()
    print(describe_steps(timeline.path, args.warmup))
    print(f"weights {hashlib.sha256(data).hexdigest()[:16]}, loss {loss:.5f}")
