"""Programs that follow the manual are not stopped or warned at, and lose nothing."""

import json
import subprocess

import pytest

from . import kept
from .observer import SAMESTEP

pytestmark = pytest.mark.slow

CHANGING = """
import os, signal, sys
import numpy as np
import samestep

batch, factor = int(sys.argv[1]), int(sys.argv[2])  # From step 6 on.
if "dies" in sys.argv and os.environ["RANK"] == "1":
    if os.path.exists("started"):  # So the self-test has restarted this rank.
        os.kill(int(os.environ["RUN_PID"]), signal.SIGKILL)
        signal.pause()
    open("started", "w").close()
state = {"w": np.zeros(1), "step": 0}


def gradient(part):
    return {"g": part.ids.sum() * (factor if state["step"] >= 6 else 1)}


data, batches = samestep.Manifest.from_counts([999]), [(0, 8), (6, batch)]
with samestep.join(data, seed=1, global_batch=batches, steps=12, slots=4, state=state) as job:
    for step, total in job.map_reduce(gradient):
        state["w"] += total["g"]
        state["step"] += 1
"""


@pytest.mark.parametrize("change", [(20, 1), (12, 2)], ids=["the batch", "the program"])
def test_the_next_step_may_change_after_a_kill_in_its_self_test(tmp_path, change):
    (tmp_path / "job.py").write_text(CHANGING)

    def run(folder, *words):
        with_pid = "sh", "-c", 'export RUN_PID=$$; exec "$@"', "sh"
        command = [*with_pid, *SAMESTEP, "run", "--workers", "2", "--dir", folder]
        return subprocess.run([*command, *map(str, words)], cwd=tmp_path, timeout=120).returncode

    def digest(folder):
        command = [*SAMESTEP, "status", "--json", "--dir", tmp_path / folder]
        return json.loads(subprocess.check_output(command))["digest"]

    assert run("run", "--until", 6, "job.py", 12, 1) == 75
    assert run("run", "job.py", 12, 1, "dies") == -9
    assert run("run", "job.py", *change) == run("twin", "job.py", *change) == 0
    assert digest("run") == digest("twin")


GROUPS = """
import torch
import samestep

model = torch.nn.Linear(4, 1)
groups = [{"params": [model.weight]}, {"params": [model.bias], "lr": 0.1}]
optimizer = torch.optim.AdamW(groups, lr=0.01)
scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 30)
state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
data, mean_loss = samestep.Manifest.from_counts([999]), lambda part: model(torch.ones(4)).sum()
with samestep.join(data, seed=1, global_batch=8, steps=30, state=state) as job:
    for step, loss in samestep.torch.train(job, model, optimizer, mean_loss):
        scheduler.step()
"""


def test_an_optimizers_own_groups_are_not_named_as_outside_the_state(tmp_path):
    pytest.importorskip("torch")
    (tmp_path / "job.py").write_text(GROUPS)
    command = [*SAMESTEP, "run", "--dir", "run", "job.py"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert (done.returncode, "the program carries" in done.stderr) == (0, False)


LATE_LOGGER = """
import time
import numpy as np
import samestep

state = {"w": np.zeros(1)}
data, settings = samestep.Manifest.from_counts([999]), {"steps": 40, "slots": 4, "balance": True}
with samestep.join(data, seed=1, global_batch=8, state=state, **settings) as job:
    for step, total in job.map_reduce(lambda part: time.sleep(0.01) or {"g": part.ids.sum()}):
        state["w"] += total["g"]
        if job.rank == 0:
            time.sleep(0.6 if step.number in (15, 35) else 0)
            step.metrics["number"] = step.number
"""


def test_the_metrics_of_a_followers_passes_are_recorded(tmp_path):
    (tmp_path / "job.py").write_text(LATE_LOGGER)
    command = [*SAMESTEP, "run", "--machines", "3", "--dir", "run", "job.py"]
    subprocess.run(command, cwd=tmp_path, check=True, timeout=120)
    numbers = [row["number"] for row in kept.table(tmp_path / "run").values()]
    assert numbers == [f"{step}.0" for step in range(40)]
