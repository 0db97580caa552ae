"""Real gradients of a young GPT, saved for the benchmarks that depend on what the bytes are.

The model is that of examples/gpt.py, with 16.4 million parameters. It reads Python's own library.
"""

import sys
import sysconfig
from pathlib import Path

import numpy as np
import torch

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "examples"))
from gpt import GPT

TOKENS = 128
TRAINING_STEPS = 20


def save(folder: Path, machines: int, workers: int, *, autocast: bool) -> None:
    """Writes `N.npy` for each machine: the sum of the gradients of its workers' micro-batches."""
    torch.manual_seed(0)
    files = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))[:50]
    text = torch.from_numpy(np.concatenate([np.fromfile(each, np.uint8) for each in files]))
    model = GPT(layers=5, width=512, context=TOKENS)
    optimizer = torch.optim.AdamW(model.parameters(), lr=3e-4)

    def backward() -> None:
        start = int(torch.randint(len(text) - TOKENS, ()))
        with torch.autocast("cpu", torch.bfloat16, enabled=autocast):
            loss = model(text[None, start : start + TOKENS + 1].long())
        loss.backward()

    for _ in range(TRAINING_STEPS):
        backward()
        optimizer.step()
        optimizer.zero_grad()
    for machine in range(machines):
        for _ in range(workers):
            backward()
        gradient = torch.cat([each.grad.flatten() for each in model.parameters()])
        np.save(folder / f"{machine}.npy", gradient.numpy())
        optimizer.zero_grad()
