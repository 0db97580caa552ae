"""`prepare=` runs ahead in other processes, and no fault or layout changes what it gives."""

import re

import pytest

pytestmark = pytest.mark.slow

PROGRAM = """
import os, pathlib, signal, time
import numpy as np
import samestep

def once(name):
    is_first = not os.path.exists(name)
    pathlib.Path(name).touch()
    return is_first

def prepare(part):
    {before}
    pathlib.Path(f"began {{part.step}}").touch()
    noise = np.random.rand(1 << 18)  # Large enough to be used where it lies.
    return {{"ids": part.ids, "noise": noise, "pid": os.getpid(), "place": (part.step, part.slot)}}

def function(part):
    made = part.prepared
    assert made["pid"] != os.getpid() and made["place"][1] == part.slot
    assert made["ids"].tolist() == part.ids.tolist() and made["noise"][0] != np.random.rand()
    made["noise"] *= 2
    return {{"noise": made["noise"].sum()}}

data, state = samestep.Manifest.from_counts([49]), {{"total": 0.0}}
with samestep.join(data, seed=0, global_batch=6, slots=4, state=state, balance={balance}) as job:
    for step, sums in job.map_reduce(function, {arguments}):
        state["total"] += float(sums["noise"])
        {after}
assert not os.path.exists("began 9")
"""
SOUND = {"before": "", "after": "", "arguments": "prepare=prepare", "balance": False}


def run(shell, folder, *options, code=0, **changes):
    (shell.folder / "train.py").write_text(PROGRAM.format(**SOUND | changes))
    return shell.run("run", "--dir", folder, *options or ("--workers", 2), "train.py", code=code)


def digest(job):
    return re.search(r"9 steps, digest (\w+)", job.out + job.err)[1]


def test_it_runs_before_its_step_does(shell):
    run(shell, "run", after="while step.number == 2 and not os.path.exists('began 4'): pass")


@pytest.mark.parametrize(
    "changes",
    [
        {"arguments": "prepare=prepare, preparers=5", "balance": True},
        {"after": "if (step.number, job.rank) == (3, 1) and once('x'): os.kill(os.getpid(), 9)"},
        {"before": "if (part.step, part.slot) == (4, 1) and once('x'): os.kill(os.getpid(), 9)"},
        {"before": "if part.step == 4 and once('x'): raise samestep.DataError('for now')"},
        {"before": "os.kill(os.getpid(), signal.SIGTERM)"},
        {"after": "os.waitpid(os.fork() or exit(), 0)"},
    ],
    ids=["balance", "killed worker", "killed preparer", "passing error", "SIGTERM", "fork"],
)
def test_the_bits_stay_the_same(shell, changes):
    job = run(shell, "changed", "--workers", 3, **changes)
    assert digest(job) == digest(run(shell, "plain", "--workers", 1))


def test_an_error_is_raised_in_its_own_step(shell):
    job = run(shell, "run", before="if part.step == 5: 1 / 0", code=1)
    assert "ZeroDivisionError" in job.err
    assert "in prepare" in job.err
    assert shell.committed_steps() == 5


def test_a_process_that_always_dies_is_named_with_its_signal(shell):
    job = run(shell, "run", before="if part.step == 5: os.kill(os.getpid(), 11)", code=1)
    assert "a process that runs `prepare` has died (Segmentation fault)" in job.err
    assert "ConnectionResetError" not in job.err


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"before": "return object()"}, "may return only what a state may hold"),
        ({"arguments": "prepare=prepare, preparers=0"}, "preparers must be"),
        ({"arguments": ""}, "pass prepare= to the loop"),
    ],
)
def test_a_mistake_is_named(shell, changes, message):
    assert message in run(shell, "run", code=2, **changes).err
