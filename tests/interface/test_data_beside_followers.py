"""The ledger records no check while a machine follows, so it may not know of a donor's data."""

import re

import pytest

PROGRAM = """
import os, sys, time, numpy as np, samestep

state, rows = {"w": np.zeros(2)}, []
gradient = lambda part: time.sleep(0.01) or {"g": np.ones(2)}

def wait_for(name):
    while not os.path.exists(name):
        time.sleep(0.01)

data = samestep.Manifest.from_counts([12 * 60])
with samestep.join(data, seed=1, global_batch=12, slots=12, state=state, balance=True) as job:
    for step, total in job.map_reduce(gradient):
        state["w"] += total["g"]
        if step.number >= 30:
            getattr(rows, "app" + "end")(step.number)  # The source does not show this change.
        if job.rank >= 4 and step.number == 25:
            wait_for("ahead")  # So the last machine follows.
        if (job.rank, step.number) == (int(sys.argv[1]), 33) and not os.path.exists("died"):
            os.mkdir("died"), os.kill(os.getpid(), 9)
        if step.number == 32 + 4 * (sys.argv[1] == "5"):
            os.makedirs("ahead", exist_ok=True)
print("rows", len(rows))
"""


@pytest.mark.slow
@pytest.mark.parametrize("rank", [3, 5], ids=["a contributor", "a follower"])
def test_data_that_begins_while_a_machine_follows_survives_a_kill(shell, rank):
    (shell.folder / "train.py").write_text(PROGRAM)
    layout = "--machines", 3, "--workers", 2, "--coordinators", 1
    done = shell.run("run", "--dir", "run", *layout, "train.py", rank)
    assert (shell.folder / "died").exists()
    assert re.findall(r"rows (\d+)", done.out) == ["30"] * 6
