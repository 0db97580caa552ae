"""Whole jobs whose tensors lie on a device."""

import sys
from pathlib import Path

import pytest

from tests.device.conftest import needs_gpu

HERE = Path(__file__).parent
pytestmark = pytest.mark.slow


def run(shell, program, *arguments, workers, machines=1, options=(), **more):
    folder = f"run-{len(shell.commands)}"
    layout = "--machines", machines, "--workers", workers, "--coordinators", 1, *options
    return shell.run("run", "--dir", folder, *layout, HERE / program, *arguments, **more)


def outcome(shell, *arguments, **layout):
    job = run(shell, "training.py", *arguments, **layout)
    return job.out.rpartition("RESULT")[2].split()[0]


@pytest.mark.parametrize(("machines", "workers"), [(1, 1), (2, 1)])
def test_every_collective_gives_the_bits_of_the_host(shell, device, machines, workers):
    job = run(shell, "collectives.py", device, machines=machines, workers=workers)
    assert "step 2: 16 keys are right" in job.out
    assert "Traceback" not in job.err


@pytest.mark.parametrize("loop", ["train", "balance", "backward", "map_reduce"])
def test_neither_the_world_size_nor_a_fault_changes_the_model(shell, device, loop):
    # The stand-in computes as the CPU does, so it must also give the bits of the CPU's own path.
    wanted = outcome(shell, "cuda" if device == "cuda" else "cpu", loop, workers=1)
    assert outcome(shell, device, loop, "kill:3", workers=2) == wanted
    assert outcome(shell, device, loop, "kill:2", "error:5", workers=4) == wanted
    assert len(list(shell.folder.glob("*:*"))) == 3, "a fault did not strike"


def test_a_lone_worker_comes_back_from_a_checkpoint_that_loads_without_a_device(shell, device):
    wanted = outcome(shell, device, "train", workers=1)
    often = "--keep-every", 2
    assert outcome(shell, device, "train", "error:5", workers=1, options=often) == wanted
    assert (shell.folder / "error:5").exists()
    load = (
        "import torch, samestep; state = samestep.load_state('run-1'); "
        "print(state['step'], state['optimizer']['state'][0]['exp_avg'].device)"
    )
    env = {"CUDA_VISIBLE_DEVICES": ""}
    assert shell.run("-c", load, program=[sys.executable], env=env).out == "8 cpu\n"


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
def test_a_sharded_job_keeps_its_bits_through_kills_and_a_resume_at_another_size(
    shell, device, dtype
):
    def result(job):
        [found] = {line.split()[-1] for line in job.out.splitlines() if "RESULT" in line}
        assert "Traceback" not in job.err
        return found

    # The stand-in computes as the CPU does, so it must also give the bits of the CPU's own path.
    wanted = result(
        run(shell, "sharded.py", "cuda" if device == "cuda" else "cpu", dtype, workers=1)
    )
    program = HERE / "sharded.py", device, dtype, "kill:0", "kill:4"
    start = "run", "--dir", "run", "--coordinators", 1, "--machines"
    shell.run(*start, 3, "--until", 3, *program, code=75)
    assert result(shell.run(*start, 1, "--workers", 2, *program)) == wanted
    assert len(list(shell.folder.glob("kill:*"))) == 2


@pytest.mark.parametrize(
    "name", ["SparseRows", "Complex", "OverflowingScaler", "SizedOnFirstUse", "LossWithBuffers"]
)
def test_an_ordinary_program_learns_what_bare_pytorch_does(shell, device, name):
    job = run(shell, "ordinary.py", device, name, workers=2)
    assert job.out.count("the weights are right") == 2
    assert (shell.folder / "killed").exists() and "Traceback" not in job.err


LATE_START = """
import os, torch, samestep
assert not torch.cuda.is_initialized()
torch.manual_seed(int(os.environ["RANK"]))
def draw(part):
    value = torch.rand(3, device="cuda")
    own = torch.Generator("cuda").manual_seed(part.seed)
    assert value.equal(torch.rand(3, device="cuda", generator=own))
    assert torch.are_deterministic_algorithms_enabled()
    return {"value": value}
with samestep.join(samestep.Manifest.from_counts([4]), seed=1, global_batch=2, state=None) as job:
    for _, total in job.map_reduce(draw):
        print(total["value"].device, os.environ["CUBLAS_WORKSPACE_CONFIG"])
"""


@needs_gpu
def test_cuda_is_seeded_and_deterministic_even_if_it_starts_in_a_body(shell):
    (shell.folder / "late.py").write_text(LATE_START)
    job = run(shell, shell.folder / "late.py", workers=2)
    assert job.out.count("cuda:0 :4096:8") == 4
    assert "Traceback" not in job.err


@pytest.mark.parametrize(
    ("workers", "gpus", "seen"),
    [(2, 2, ["a", "b"]), (3, 2, ["a", "b", "a"]), (2, 5, ["a,b", "c,d"]), (2, 1, [None, None])],
)
def test_each_worker_sees_its_own_gpus(shell, workers, gpus, seen):
    (shell.folder / "nvidia-smi").write_text(
        f"#!/bin/sh\nprintf '%s\\n' {' '.join('abcde'[:gpus])}"
    )
    (shell.folder / "nvidia-smi").chmod(0o755)
    (shell.folder / "show.py").write_text(
        "import os, samestep\n"
        "print('sees', os.environ.get('CUDA_VISIBLE_DEVICES'))\n"
        "data = samestep.Manifest.from_counts([4])\n"
        "with samestep.join(data, seed=1, global_batch=4, state=None) as job:\n"
        "    list(job.steps(lambda step: None))\n"
    )
    shell.environment.pop("CUDA_VISIBLE_DEVICES", None)
    env = {"PATH": f"{shell.folder}:{shell.environment['PATH']}"}
    job = run(shell, shell.folder / "show.py", workers=workers, env=env)
    assert sorted(job.out.splitlines()[:-1]) == [f"[rank {n}] sees {x}" for n, x in enumerate(seen)]
