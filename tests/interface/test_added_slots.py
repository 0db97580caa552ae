"""With `balance`, a machine that hangs once the sums are complete costs only its own slots."""

import pytest

PROGRAM = """
import os, time
import numpy as np
import samestep

state = {"total": np.zeros(1)}

def body(step):
    for part in step.parts:
        time.sleep(0.02)
        part.contribute("grad", np.full(1 << 19, 1 + part.slot, np.float32))
        with open(f"slots-{job.rank}", "a") as file:
            print(step.number, part.slot, file=file)
    total = step.result("grad")
    while (job.rank, step.number) == (2, 8) and not os.path.exists("passed"):
        time.sleep(0.01)
    return total

data, sizes = samestep.Manifest.from_counts([1000]), {"global_batch": 12, "slots": 12, "steps": 12}
with samestep.join(data, seed=1, state=state, balance=True, **sizes) as job:
    for step, total in job.steps(body):
        assert (total == 78).all()
        state["total"] += total[0]
        if step.number == 8:
            open("passed", "w").close()
"""


@pytest.mark.slow
def test_a_step_function_that_has_returned_runs_again_for_the_new_slots_alone(shell):
    (shell.folder / "train.py").write_text(PROGRAM)
    shell.run("run", "--dir", "run", "--machines", 3, "--workers", 1, "--audit", 0, "train.py")
    lines = (shell.folder / f"slots-{rank}" for rank in (0, 1))
    computed = [line.split() for path in lines for line in path.read_text().splitlines()]
    assert sorted(int(slot) for step, slot in computed if step == "8") == list(range(12))
