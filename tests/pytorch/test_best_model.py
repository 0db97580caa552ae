"""A named checkpoint keeps the best model, even if rank 0 dies as it does so."""

import pytest

import samestep

pytestmark = pytest.mark.slow
torch = pytest.importorskip("torch")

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
    for step, loss in samestep.torch.train(job, model, optimizer, mean_loss):
        if step.number % 100 == 99:
            model.eval()
            sums = job.evaluate("held_out.json", measure, name="held-out loss")
            model.train()
            held_out = float(sums["loss"] / sums["count"])
            if held_out < state["best"]:
                state["best"] = held_out
                job.checkpoint("best")
"""


def test_the_best_model_is_kept_and_exported(shell):
    (shell.folder / "train.py").write_text(PROGRAM)
    (shell.folder / "lines.txt").write_text("a\nb\nc\nd\n")
    shell.run("index", "lines.txt", "-o", "held_out.json")
    shell.run("run", "--workers", 2, "--dir", "run", "train.py")
    assert (shell.folder / "died").exists()

    model = torch.nn.Linear(1, 1, bias=False)
    model.load_state_dict(samestep.load_state(shell.folder / "run", "best")["model"])
    assert model.weight.item() == 200
