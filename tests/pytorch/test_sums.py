"""The gradient's norm, and the further sums of a loss function."""

import csv
import io

import pytest

pytestmark = pytest.mark.slow
pytest.importorskip("torch")

PROGRAM = """
import sys, torch, samestep, samestep.torch

loop, width, clip = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
torch.manual_seed(0)
model = torch.nn.Sequential(torch.nn.Linear(1, width), torch.nn.Linear(width, width))
optimizer = torch.optim.AdamW(model.parameters())
data, settings = samestep.Manifest.from_counts([25]), dict(seed=0, global_batch=6, slots=3)
order = samestep.Order(data, **settings)

def mean_loss(part):
    mean = model(torch.tensor(part.ids).float()[:, None]).square().mean()
    sums = {f"id/{each % 5}": torch.tensor(each) * mean / mean for each in part.ids.tolist()[:1]}
    return (mean, sums) if part.slot else (mean, len(part.ids), sums | {"slot 0": 1})

with samestep.join(data, state=dict(model=model, optimizer=optimizer), **settings) as job:
    if loop == "train":
        steps = samestep.torch.train(job, model, optimizer, mean_loss, clip if clip < 99 else None)
    else:
        steps = samestep.torch.backward(job, model, mean_loss)
    for step, loss in steps:
        if loop == "backward":
            step.metrics["grad_norm"] = torch.nn.utils.clip_grad_norm_(model.parameters(), clip)
            optimizer.step()
        wanted = {"loss": loss.item(), "grad_norm": step.metrics["grad_norm"], "slot 0": 1}
        for slot in range(3):  # The last step leaves two of them empty.
            for each in order.ids(step.number, slot, 3).tolist()[:1]:
                wanted[f"id/{each % 5}"] = wanted.get(f"id/{each % 5}", 0) + each
        assert wanted.keys() == step.metrics.keys()
        assert all(abs(wanted[name] - step.metrics[name]) < 1e-4 for name in wanted)
"""


@pytest.mark.parametrize(("width", "clip"), [(8, 1), (8, "inf"), (600, "inf")])
def test_train_records_what_the_plain_loop_would_at_another_size(shell, width, clip):
    (shell.folder / "train.py").write_text(PROGRAM)
    listed = []
    for loop, workers in ("train", 4), ("backward", 1):
        shell.run("run", "--workers", workers, "--dir", loop, "train.py", loop, width, clip)
        text = shell.run("steps", "--dir", loop, "--csv").out
        listed.append(list(csv.DictReader(io.StringIO(text))))
    assert listed[0] == listed[1]
    assert [float(row["grad_norm"]) > 0 for row in listed[0]] == [True] * 5


LATE_SLOT = """
import torch, samestep, samestep.torch

model = torch.nn.Linear(1, 1)

def mean_loss(part):
    mean = model(torch.ones(1)).sum()
    return (mean, {"rare": 5}) if part.slot == 2049 else mean

data, state = samestep.Manifest.from_counts([2050]), dict(model=model)
with samestep.join(data, seed=0, global_batch=2050, slots=2050, state=state) as job:
    for step, _ in samestep.torch.backward(job, model, mean_loss):
        model.zero_grad()
        assert step.metrics["rare"] == 5
"""


def test_a_sum_counts_whichever_slot_returns_it(shell):
    (shell.folder / "train.py").write_text(LATE_SLOT)
    shell.run("run", "--workers", 2, "--dir", "run", "train.py")
