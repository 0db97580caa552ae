"""The manual's way to keep and export the best model works, even if rank 0 dies as it does so."""

import re
import textwrap
from pathlib import Path

import pytest

pytestmark = pytest.mark.slow
torch = pytest.importorskip("torch")

MANUAL = Path(__file__).parents[2] / "docs" / "pytorch.md"

# The weight rises by 1 at each step, and the held-out loss is least when it is 200.
PROGRAM = """
import os, torch, samestep, samestep.torch

model = torch.nn.Linear(1, 1, bias=False)
torch.nn.init.zeros_(model.weight)
optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
state = dict(model=model, optimizer=optimizer, best=float("inf"))

def mean_loss(part):
    return -model.weight.sum()

def measure(part):
    return dict(loss=abs(model.weight.item() - 200), count=1)

def die_once(*_):
    if model.weight.item() == 200 and job.rank == 0 and not os.path.exists("died"):
        open("died", "w").close()
        os.kill(os.getpid(), 9)

optimizer.register_step_post_hook(die_once)
with samestep.join("held_out.json", seed=0, global_batch=2, steps=310, state=state) as job:
"""


def test_the_manual_keeps_and_exports_the_best_model(shell, monkeypatch):
    section = MANUAL.read_text().partition("## Keeping the best model")[2]
    loop, export = re.findall(r"```python\n(.*?)```", section, re.DOTALL)[:2]
    (shell.folder / "train.py").write_text(PROGRAM + textwrap.indent(loop, "    "))
    (shell.folder / "lines.txt").write_text("a\nb\nc\nd\n")
    shell.run("index", "lines.txt", "-o", "held_out.json")
    shell.run("run", "--workers", 2, "--dir", "run", "train.py")
    assert (shell.folder / "died").exists()

    monkeypatch.chdir(shell.folder)
    exec(f"import samestep, torch\n{export}", {"model": torch.nn.Linear(1, 1, bias=False)})
    assert torch.load("best.pt")["weight"].item() == 200
