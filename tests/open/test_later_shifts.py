"""A worker looks for a shift of the state only in its first step."""

import pytest

from tests.open.expected import expect, open_bug

pytestmark = pytest.mark.slow

PROGRAM = """
import os, signal, time
import numpy as np
import samestep

def body(step):
    shift = 0.25 * (step.number >= 2)
    state["w"] += shift
    try:
        if step.number == 3:
            open(f"held{step.rank}", "w").close()
            if step.rank == 2 and not os.path.exists("died"):
                while not (os.path.exists("held0") and os.path.exists("held1")):
                    time.sleep(0.01)
                open("died", "w").close()
                signal.raise_signal(9)
        for part in step.parts:
            part.contribute("n", state["w"][0] - shift)
        return step.result("n")
    finally:
        state["w"] -= shift

data, state = samestep.Manifest.from_counts([24]), {"w": np.zeros(8)}
with samestep.join(data, seed=1, global_batch=3, slots=3, state=state) as job:
    for _, n in job.steps(body):
        state["w"][:] = n / 3 + 1
print("ends at", state["w"][0])
"""


@open_bug("shifted-state-is-copied")
def test_a_new_worker_gets_no_state_whose_shift_begins_in_a_later_step(shell):
    (shell.folder / "train.py").write_text(PROGRAM)
    job = shell.start("run", "--dir", "run", "--coordinators", 1, "--workers", 3, "train.py")
    code = job.process.wait()
    assert code in (0, 4) and (shell.folder / "died").exists()
    expect(code == 0)
    assert job.out.count("ends at 8.0") == 3
