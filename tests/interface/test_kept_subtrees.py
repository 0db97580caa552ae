"""With `balance` and memory to spare, a sharded job's fault costs the others no finished slot."""

import re

import pytest

PROGRAM = """
import os, signal, sys, time
import numpy as np
import samestep

fault, weights = sys.argv[1], {"w": np.zeros(1 << 20, np.float32)}
sharded = samestep.Sharded(weights, lambda piece: {"m": np.zeros_like(piece.weights)}, copies=2)

def update(piece):
    piece.state["m"] += piece.sum
    piece.weights -= piece.state["m"] / 64

def body(step):
    for index, part in enumerate(step.parts):
        time.sleep(0.05)
        draws = np.random.default_rng([step.number, part.slot])
        sharded.contribute(part, "w", draws.standard_normal(1 << 20, np.float32))
        part.contribute("count", 1)
        with open(f"slots-{fault}-{job.rank}", "a") as file:
            print(step.number, part.slot, file=file)
        if (job.rank, step.number, index) == (2, 6, 4) and not os.path.exists(fault):
            open(fault, "w").close()
            if fault != "none":
                os.kill(os.getpid(), getattr(signal, fault))
    sharded.update(step, update)

data, sizes = samestep.Manifest.from_counts([1000]), {"global_batch": 24, "slots": 24, "steps": 10}
state = {"weights": weights, "sharded": sharded}
with samestep.join(data, seed=1, state=state, balance=True, **sizes) as job:
    for _ in job.steps(body):
        pass
    print("sum", weights["w"].astype(np.float64).sum().hex())
"""


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["SIGKILL", "SIGSTOP"])
def test_a_worker_that_dies_or_hangs_costs_only_its_own_slots(shell, fault):
    def run(name):
        options = "--machines", 4, "--workers", 1, "--audit", 0, "--machine-timeout", 3
        said = shell.run("run", "--dir", f"run-{name}", *options, "train.py", name)
        assert "missed the deadline" not in said.err
        return set(re.findall(r"sum (\S+)", said.out))

    (shell.folder / "train.py").write_text(PROGRAM)
    assert run(fault) == run("none") != set()
    lines = (shell.folder / f"slots-{fault}-{rank}" for rank in (0, 1, 3))
    computed = [line.split() for path in lines for line in path.read_text().splitlines()]
    assert sorted(int(slot) for step, slot in computed if step == "6") == list(range(24))
