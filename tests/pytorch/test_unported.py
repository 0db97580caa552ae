"""A script that would train without samestep is stopped before it does, with advice."""

import textwrap

import pytest

pytestmark = pytest.mark.slow
pytest.importorskip("torch")

TRAINS = """
import torch
model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters())
model(torch.ones(1)).backward()
optimizer.step()
open("trained", "w")
"""
FORKS = "torch.multiprocessing.start_processes(id, start_method='fork')\n"
JOINS = """
import samestep
def main():
    data = samestep.Manifest.from_counts([4])
    with samestep.join(data, seed=0, global_batch=2, state=None) as job:
        list(job.map_reduce(lambda part: {"n": len(part.ids)}))
"""


def run(shell, script, code):
    (shell.folder / "train.py").write_text(script)
    return shell.run("run", "--workers", 2, "--dir", "run", "train.py", code=code)


@pytest.mark.parametrize(
    "opening",
    [
        "# Run it with samestep.",  # Lightning trains each process alone.
        "import sys",  # The template then does not load torch.
        # What Trainer and Accelerate do when they find LOCAL_RANK.
        "import torch\ntorch.distributed.init_process_group('gloo')",
        # Lightning with several devices: each rank picks a port, and waits there for the others.
        "import os, torch\nos.environ.update(MASTER_ADDR='127.0.0.1', MASTER_PORT='0')\n"
        "torch.distributed.init_process_group('gloo', rank=0, world_size=3)",
        # Accelerate on the CPU looks for torchrun's variables itself.
        'raise ValueError("Please try exporting rank 0\'s hostname as MASTER_ADDR")',
    ],
)
def test_an_unchanged_script_fails_before_it_trains(shell, opening):
    job = run(shell, opening + TRAINS, code=2)
    assert "samestep.torch.train(job, model, optimizer, mean_loss)" in job.err
    assert not (shell.folder / "trained").exists()


@pytest.mark.parametrize(
    "start",
    [
        "torch.multiprocessing.spawn(train)",
        "torch.multiprocessing.start_processes(train, start_method='fork')",
        "torch.multiprocessing.get_context('spawn').Process(target=train).start()",
    ],
)
def test_an_unchanged_script_fails_before_it_starts_processes_that_train(shell, start):
    train = f"def train(*_):{textwrap.indent(TRAINS, '    ')}"
    job = run(shell, f"import torch\n{train}if __name__ == '__main__': {start}", code=2)
    assert "samestep.torch.train(job, model, optimizer, mean_loss)" in job.err
    assert not (shell.folder / "trained").exists()


@pytest.mark.parametrize(
    "script",
    [
        f"import joins{TRAINS}joins.main()",
        "import runpy\nrunpy.run_path('both.py')",
        f"{TRAINS}{JOINS}main()",
        f"{TRAINS}{FORKS}from joins import main; main()",
    ],
    ids=["in a module", "by runpy", "imported late", "in a module that is imported late"],
)
def test_a_program_may_train_something_else_before_it_joins(shell, script):
    (shell.folder / "joins.py").write_text(JOINS)
    (shell.folder / "both.py").write_text(f"{TRAINS}{JOINS}main()")
    run(shell, script, code=0)
    assert (shell.folder / "trained").exists()


MESH = """
import torch, torch.distributed as dist, samestep
from torch.distributed.tensor.parallel import ColwiseParallel, parallelize_module
{start}
mesh = dist.init_device_mesh("cpu", (1,))
state = dict(model=parallelize_module(torch.nn.Linear(2, 2), mesh, ColwiseParallel()))
samestep.join(samestep.Manifest.from_counts([4]), seed=0, global_batch=2, state=state)
"""


@pytest.mark.parametrize(
    "start", ["", "dist.init_process_group('gloo', store=dist.HashStore(), rank=0, world_size=1)"]
)
def test_a_model_that_is_cut_over_a_mesh_is_told_what_to_use(shell, start):
    job = run(shell, MESH.format(start=start), code=2)
    assert "pass shard=True to" in " ".join(job.err.split())
