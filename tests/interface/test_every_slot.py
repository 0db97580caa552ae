"""Each slot of each step is computed once, whatever changed since the job last ran."""

from collections import Counter

import pytest

PROGRAM = """
import os, sys
import numpy as np
import samestep

kind, steps, balance = sys.argv[1], int(sys.argv[2]), sys.argv[3] == "on"
state = {"w": np.zeros(1)}

def body(step):
    for part in () if kind == "idle" else step.parts:
        with open("slots", "a") as file:
            file.write(f"{step.number} {part.slot}\\n" * (not step.replayed))
        if kind == "sums":
            part.contribute("g", state["w"] - part.ids.mean())
    return step.result("g") if kind == "sums" else 0

data = samestep.Manifest.from_counts([1000])
settings = dict(seed=1, global_batch=16, slots=8, steps=steps, balance=balance, state=state)
with samestep.join(data, **settings) as job:
    for step, gradient in job.steps(body):
        state["w"] -= 0.01 * gradient
"""
slow = pytest.mark.slow


def run(shell, folder, *arguments, options=(), machines=1, code=0):
    (shell.folder / "train.py").write_text(PROGRAM)
    layout = "--coordinators", 1, "--machines", machines, "--workers", 2, "--no-self-test"
    return shell.run("run", "--dir", folder, *layout, *options, "train.py", *arguments, code=code)


def computed(shell):
    lines = (shell.folder / "slots").read_text().splitlines()
    return Counter(tuple(map(int, line.split())) for line in lines)


def once_each(steps):
    return {(step, slot): 1 for step in range(steps) for slot in range(8)}


@pytest.mark.parametrize("kind", ["writes", pytest.param("sums", marks=slow)])
@pytest.mark.parametrize("parent", ["on", pytest.param("off", marks=slow)])
def test_a_fork_at_the_end_computes_its_first_step(shell, kind, parent):
    run(shell, "parent", kind, 5, parent)
    shell.run("fork", "parent", "--at", 5, "--dir", "fork")
    run(shell, "fork", kind, 8, "on")
    assert computed(shell) == once_each(8)


@slow
@pytest.mark.parametrize(("before", "after"), [("off", "on"), ("on", "off")])
def test_balance_may_change_at_a_resume(shell, before, after):
    run(shell, "run", "sums", 12, before, options=["--until", 6], machines=3, code=75)
    resumed = run(shell, "run", "sums", 12, after, machines=3)
    assert computed(shell) == once_each(12)
    assert "Traceback" not in resumed.out + resumed.err
    assert resumed.out.split()[-1] == run(shell, "plain", "sums", 12, "off").out.split()[-1]


def test_a_body_that_asks_for_no_part_is_not_run_again(shell):
    run(shell, "run", "idle", 5, "on")
    assert not shell.run("status", "--dir", "run", "--json").json["faults"]
