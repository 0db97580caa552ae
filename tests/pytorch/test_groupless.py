"""Code that works across DDP's ranks is not left to work within each slot in silence."""

import pytest

pytestmark = pytest.mark.slow
pytest.importorskip("torch")

PROGRAM = """
import sys, torch, samestep, samestep.torch
import torch.distributed as dist
import torch.distributed.nn
from torch import nn
from torch.distributed import all_reduce, is_initialized

def ranks():
    return dist.get_world_size() if is_initialized() else 1

def gathered(x):
    if ranks() == 1:
        return x
    parts = [torch.empty_like(x) for _ in range(ranks())]
    dist.all_gather(parts, x.detach())
    return torch.cat([x, *parts[1:]])

def summed(x):
    if dist.is_available() and dist.is_initialized():
        all_reduce(x := x.detach().clone())
    return x

class Join(torch.autograd.Function):
    def forward(context, x):
        dist.all_gather_object(parts := [None] * ranks(), x)
        return torch.cat(parts)

def is_main():
    return not is_initialized() or dist.get_rank() == 0

torch.manual_seed(0)
rows = torch.randn(64, 4)
model = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Dropout(0.1))
model.register_buffer("top", torch.zeros(4))
{before}
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)

def mean_loss(part):
    y, sums = model(rows[part.ids]), dict()
    print("CALLED", flush=True)
    {forward}
    loss = y.square().mean()
    {last}
    return loss, sums

data, state = samestep.Manifest.from_counts([64]), dict(model=model, optimizer=optimizer)
with samestep.join(data, seed=0, global_batch=16, slots={slots}, state=state) as job:
    for step, _ in samestep.torch.train(job, model, optimizer, mean_loss):
        assert not dist.is_initialized()
print("WEIGHTS", model[0].weight.tolist(), model[1].running_mean.tolist())
"""
SYNCED = "model = nn.SyncBatchNorm.convert_sync_batchnorm(model)"


def run(shell, code, folder="run", **changes):
    parts = {"before": "", "forward": "pass", "last": "pass", "slots": 4}
    (shell.folder / "train.py").write_text(PROGRAM.format(**parts | changes))
    return shell.run("run", "--workers", 2, "--dir", folder, "train.py", code=code)


def weights(job):
    [line] = {each.partition("WEIGHTS")[2] for each in job.out.splitlines() if "WEIGHTS" in each}
    return line


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({"before": SYNCED}, "the layer '1' is a SyncBatchNorm"),
        (
            {"before": "model[1] = nn.SyncBatchNorm(4, track_running_stats=False)"},
            "the layer '1' is a SyncBatchNorm",
        ),
        ({"forward": "if part.step > 1: y = y @ gathered(y).T"}, "all_gather in gathered, at"),
        ({"forward": "if ranks() > 1: y = Join.apply(y)"}, "all_gather in Join.forward, at"),
        ({"last": "model.top += summed(y.detach()[0])"}, "all_reduce in summed, at"),
        ({"last": "if ranks() > 1: loss = loss / summed(loss)"}, "all_reduce in summed, at"),
        ({"last": "loss = loss / summed((y > 0).sum())"}, "all_reduce in summed, at"),
        ({"forward": "y = y / summed((y > 0).sum())"}, "all_reduce in summed, at"),
        ({"forward": "model.top += summed(y.detach()[0])"}, "all_reduce in summed, at"),
        (
            {"forward": "y = torch.cat(dist.nn.all_gather(y)) if ranks() > 1 else y"},
            "all_gather in mean_loss, at",
        ),
        (
            {"before": "both = torch.compile(gathered, backend='eager')", "forward": "y = both(y)"},
            "all_gather in gathered, at",
        ),
    ],
)
def test_what_needs_the_other_ranks_is_named(shell, changes, words):
    assert words in " ".join(run(shell, 2, **changes).err.split())


def test_one_slot_needs_no_other_rank(shell):
    run(shell, 0, before=SYNCED, forward="y = y @ gathered(y).T", slots=1)


def test_a_frozen_sync_batch_norm_and_one_that_never_runs_are_left_alone(shell):
    run(shell, 0, before=f"{SYNCED}; model[1].eval(); model[0].spare = nn.SyncBatchNorm(4)")


LIBRARY = """
import torch.distributed as dist

def mean_count(count):
    if dist.is_initialized():
        dist.all_reduce(count)
    return count
"""


def test_a_collective_for_the_log_or_in_a_library_changes_no_bit(shell):
    (folder := shell.folder / "site-packages").mkdir()
    (folder / "library.py").write_text(LIBRARY)
    wanted = weights(run(shell, 0, "plain"))
    logs = run(shell, 0, "logs", last="sums['most'] = gathered(summed(y)).max() / ranks()")
    assert weights(logs) == wanted and "under DDP" not in logs.err
    assert logs.out.count("CALLED") == 16
    before = "sys.path.append('site-packages'); from library import mean_count"
    library = run(shell, 0, "library", before=before, forward="y = y / mean_count(torch.ones(()))")
    assert weights(library) == wanted
    assert "no process group for all_reduce in mean_count" in library.err


@pytest.mark.parametrize(
    "changes",
    [
        {"forward": "is_main(); y = gathered(y) if sys.argv[1:] else y"},
        {"forward": "model.eval(); assert ranks() == 1; model.train()"},
        {
            "before": "twin = torch.compile(lambda x: x * 1, backend='eager')",
            "forward": "y = gathered(y) if sys.argv[1:] else twin(y)",
        },
        {
            "before": "model.ranks = 1",
            "forward": "model.ranks = max(model.ranks, ranks()); y = y * model.ranks",
        },
    ],
    ids=["for the rank", "in another mode", "by the compiler", "remembered"],
)
def test_a_harmless_question_repeats_no_call_and_changes_no_bit(shell, changes):
    job = run(shell, 0, **changes)
    assert job.out.count("CALLED") == 16
    assert weights(job) == weights(run(shell, 0, "plain"))
