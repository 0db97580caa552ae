"""A sharded job with `balance` takes a worker for hung only if it is idle, and is not rank 0."""

import pytest

PROGRAM = """
import os, sys, time
import numpy as np
import samestep

slow_rank, how, weights = int(sys.argv[1]), sys.argv[2], {"w": np.zeros(100_000, np.float32)}
sharded = samestep.Sharded(weights, lambda piece: {"m": np.zeros_like(piece.weights)}, copies=2)

def take_long():
    open("slow", "w").close()
    until = time.monotonic() + (1000 if how == "hangs" else 8)
    while time.monotonic() < until:
        time.sleep(0.1 * (how != "computes"))

def body(step):
    for index, part in enumerate(step.parts):
        if (job.rank, step.number, index) == (slow_rank, 8, 0) and not os.path.exists("slow"):
            take_long()
        sharded.contribute(part, "w", weights["w"] + 1)
    sharded.update(step, lambda piece: None)

data, sizes = samestep.Manifest.from_counts([100]), {"global_batch": 3, "slots": 3, "steps": 10}
state = {"weights": weights, "sharded": sharded}
with samestep.join(data, seed=1, state=state, balance=True, **sizes) as job:
    for step, _ in job.steps(body):
        print("passed", step.number, flush=True)
"""


@pytest.mark.slow
@pytest.mark.parametrize(("rank", "how"), [(0, "sleeps"), (1, "computes"), (1, "hangs")])
def test_a_slot_that_outlasts_the_machine_timeout(shell, rank, how):
    (shell.folder / "train.py").write_text(PROGRAM)
    options = "--machines", 3, "--workers", 1, "--audit", 0, "--machine-timeout", 5
    said = shell.run("run", "--dir", "run", *options, "train.py", rank, how)
    assert (f"ranks {rank} hung for" in said.err) == (how == "hangs")
    assert how == "hangs" or f"[rank {rank}] passed 8" in said.out
