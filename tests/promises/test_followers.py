"""Under `balance`, a machine that is late loses no pass and no process, and changes no bit."""

import subprocess

import pytest

from .observer import SAMESTEP
from .short_jobs import CORRECT, STOPPED, draw_alone, draw_with_followers, judge

pytestmark = pytest.mark.slow

KINDS = [*CORRECT, *STOPPED]
# With one slot, one machine has none.
IDLE_MACHINE = """
import time
import numpy as np
import samestep

state = {"w": np.zeros(1)}


def body(step):
    for part in step.parts:
        time.sleep(0.01)
        part.contribute("g", part.ids.sum())
    return step.result("g")


print("started")
data = samestep.Manifest.from_counts([999])
settings = {"steps": 60, "slots": 1, "balance": True}
with samestep.join(data, seed=1, global_batch=8, state=state, **settings) as job:
    for step, total in job.steps(body):
        state["w"] += total
        print("passed")
        if job.rank == 3 and step.number % 20 == 10:
            time.sleep(0.6)
"""


@pytest.mark.parametrize("seed", [*range(len(KINDS)), 2634720])  # The last drops a dead follower.
def test_each_ending_while_a_rank_follows(tmp_path, seed):
    judge(tmp_path, draw_with_followers(seed, KINDS))


@pytest.mark.parametrize("seed", range(len(KINDS)))
def test_each_ending_while_a_new_worker_follows_on_one_machine(tmp_path, seed):
    judge(tmp_path, draw_alone(seed, KINDS))


def test_a_late_worker_on_a_machine_without_slots_catches_up(tmp_path):
    (tmp_path / "job.py").write_text(IDLE_MACHINE)
    options = "--machines", "2", "--workers", "2", "--deadline", "10", "--dir", "run"
    command = [*SAMESTEP, "run", *options, "job.py"]
    output = subprocess.check_output(command, cwd=tmp_path, text=True, timeout=120)
    assert (output.count("started"), output.count("passed")) == (4, 4 * 60)
