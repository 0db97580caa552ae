"""Times the stretch from the last rank's last gradient until the last optimizer may start.

samestep run --workers 8 --dir RUN journal/experiments/gpt_tail.py
"""

import sys
import time
from pathlib import Path

import numpy as np
import torch

import samestep
import samestep.torch

sys.path.insert(0, str(Path(__file__).parents[2] / "benchmarks"))
from gpt_vs_ddp import GPT, MANIFEST, windows

model = GPT(layers=5, width=512)
optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4, fused=True)
backward, ends, starts = torch.autograd.backward, [], []


def timed_backward(loss):
    backward(loss)
    ends.append(time.monotonic())


torch.autograd.backward = timed_backward
state = {"model": model, "optimizer": optimizer}
with samestep.join(MANIFEST, seed=7, global_batch=8, steps=30, state=state) as job:
    for _ in samestep.torch.backward(job, model, lambda part: model(windows(part.ids, 128))):
        starts.append(time.monotonic())
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
np.save(f"times-{job.rank}.npy", [ends, starts])
if job.rank == 0:
    time.sleep(0.5)
    ends, starts = np.max([np.load(f"times-{rank}.npy") for rank in range(8)], axis=0)[:, 5:]
    print(
        f"tail {np.median(starts - ends) * 1e3:.1f} ms, step {np.median(np.diff(ends)) * 1e3:.0f}"
    )
