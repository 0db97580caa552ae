"""What torch's own compiler generates and sets is no data of the program."""

import shutil

import msgspec
import pytest

from samestep.state.outside.changes import Change
from samestep.state.outside.restoring import VERSION, Load, share_of

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(not shutil.which("c++"), reason="it needs a C++ compiler"),
]
pytest.importorskip("torch")

PROGRAM = """
import os, signal, torch, samestep, samestep.torch

model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
inputs = torch.compile(lambda ids: ids.sin()[:, None])

def mean_loss(part):
    return model(inputs(torch.tensor(part.ids, dtype=torch.float32))).square().mean()

# An epoch's last step is short, which takes a second kernel.
data, state = samestep.Manifest.from_counts([15]), dict(model=model, optimizer=optimizer)
with samestep.join(data, seed=0, global_batch=6, slots=3, steps=9, state=state) as job:
    for step, _ in samestep.torch.train(job, model, optimizer, mean_loss):
        if job.rank == 0:
            print("pass", step.number, flush=True)
        if (job.rank, step.number) == (2, 4) and not os.path.exists("killed"):
            os.mkdir("killed")
            os.kill(os.getpid(), signal.SIGKILL)
"""


def test_a_second_shape_costs_neither_a_replay_nor_a_resume(shell):
    shell.environment["TORCHINDUCTOR_COMPILE_THREADS"] = "1"
    shell.environment["TORCHINDUCTOR_CACHE_DIR"] = str(shell.folder / "kernels")
    (shell.folder / "train.py").write_text(PROGRAM)
    command = "run", "--dir", "run", "--workers", 3, "--deadline", 600
    first = shell.run(*command, "--until", 7, "train.py", code=75)
    assert (shell.folder / "killed").exists() and list(shell.folder.glob("kernels/*/*.py"))
    assert [int(x.split()[-1]) for x in first.out.splitlines() if "pass" in x] == [*range(7)]
    second = shell.run(*command, "train.py")
    assert "carries" not in first.err + second.err


def test_what_an_earlier_release_saved_of_its_modules_is_left_out():
    module = "torch._inductor.runtime.compile_tasks.c" + "a" * 51
    changes = [Change(f"{x}.nanj", ("modules", x), "nanj", 0) for x in (module, "own")]
    data = bytes([VERSION]) + msgspec.msgpack.encode(Load(0, changes, [], []))
    assert share_of([data], 0).own == share_of([data], 1).common == changes[1:]
