"""A NaN stops the job at its step, whichever ranks have a vote."""

import pytest

pytestmark = pytest.mark.slow
pytest.importorskip("torch")

PROGRAM = """
import os, time, torch, samestep, samestep.torch

torch.manual_seed(0)
model = torch.nn.Linear(50, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.001)
state = dict(model=model, optimizer=optimizer)

def mean_loss(part):
    time.sleep(0.005)
    return model(torch.ones(len(part.ids), 50)).square().mean()

data = samestep.Manifest.from_counts([800])
with samestep.join(data, seed=0, global_batch=8, slots=4, balance=True, state=state) as job:
    for step, _ in samestep.torch.backward(job, model, mean_loss):
        optimizer.step()
        open(f"passed-{step.number}", "w").close()
        if step.number == 30:
            model.bias.data[0] = torch.nan  # The last element, which the last rank alone once read.
        if (step.number, job.rank) == (20, 1):
            while not os.path.exists("passed-30"):
                time.sleep(0.01)
            time.sleep(1)
"""


def test_no_step_is_committed_after_a_nan_while_a_machine_follows(shell):
    (shell.folder / "train.py").write_text(PROGRAM)
    stopped = shell.run("run", "--machines", 2, "--dir", "run", "train.py", code=2)
    assert "'bias' turned NaN in the update of step 30" in " ".join(stopped.err.split())
    assert shell.committed_steps() == 31
