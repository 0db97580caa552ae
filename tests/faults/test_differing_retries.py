"""A step's retry gives other bits than its first try, whose worker has died before the commit."""

import pytest

from tests.interface.small_jobs import result, run
from tests.open.expected import expect, open_bug

pytestmark = pytest.mark.slow
PROGRAM = """
import os, time, numpy as np, samestep

def body(step):
    is_first_try = step.number == 5 and not os.path.exists("died")
    is_last = step.rank == step.world_size - 1
    for part in step.parts:
        part.contribute("g", np.full(2, 1.0 + (%s)))
    total = step.result("g")
    for part in step.parts:  # So the survivors have passed on what the first try gave.
        part.contribute("again", total / 36)
    total = step.result("again")
    if is_first_try:
        open(f"summed-{step.rank}", "w").close()
        while is_last and not os.path.exists("summed-0"):
            time.sleep(0.01)
        if is_last:
            open("died", "w").close(), os.kill(os.getpid(), 9)
    return total

data, state = samestep.Manifest.from_counts([1000]), {"w": np.zeros(2)}
with samestep.join(data, seed=1, global_batch=6, slots=6, steps=8, state=state) as job:
    for step, total in job.steps(body):
        state["w"] += total
        open(f"ran-{os.getpid()}", "w").close()
print("RESULT", round(state["w"][0], 6))
"""


@pytest.mark.parametrize(("machines", "workers"), [(3, 1), (1, 3)])
def test_a_retry_that_mends_a_wrong_sum_goes_on(shell, machines, workers):
    (shell.folder / "train.py").write_text(PROGRAM % "is_last and is_first_try")
    done = run(shell, "--machines", machines, workers=workers)
    assert result(done) == 8 and "a retry gave other bits" in done.err


@open_bug("retry-beside-a-faulty-machine")
def test_so_it_does_beside_a_lone_survivor(shell):
    (shell.folder / "train.py").write_text(PROGRAM % "is_last and is_first_try")
    job = shell.start("run", "--dir", "run", "--coordinators", 1, "--workers", 2, "train.py")
    if code := job.process.wait():
        assert "step 5: a retry gave other bits" in job.ends_with(4).err
    expect(code == 0)


def test_a_retry_that_a_replay_does_not_confirm_halts_the_job(shell):
    lacks_data = "step.number == 5 and not os.path.exists(f'ran-{os.getpid()}')"
    (shell.folder / "train.py").write_text(PROGRAM % f"is_last and {lacks_data}")
    halted = run(shell, "--machines", 3, workers=1, code=4)
    assert "step 5: a retry gave other bits" in halted.messages[-1]
    assert "step 5: the replay gave other bits" in halted.messages[-1]
