"""A program that breaks its side of the contract is stopped, by name, and commits nothing wrong."""

import json
import subprocess

import pytest

from .observer import SAMESTEP

pytestmark = pytest.mark.slow

PROGRAM = """
import os, pathlib, signal, sys
import numpy as np
import samestep

flaw = sys.argv[1]
state = {"weights": np.zeros(8), "momentum": np.zeros(8)}
crashed = pathlib.Path("crashed")

def body(step):
    odd = step.number == 10 and step.rank == 1
    for part in step.parts:
        grad = np.full(9 if flaw == "shape" and odd else 8, float(part.ids.sum()))
        if step.number == 10 and flaw in ("retry", "replay"):
            grad += os.getpid()
        part.contribute("grad", grad)
        if flaw == "uneven" and step.number == 10 and part.slot % 2:
            part.contribute("extra", grad)
        if flaw == "lonely" and odd:
            part.contribute("extra", grad)
    grad = step.result("grad")
    if flaw == "retry" and odd and not crashed.exists():
        crashed.touch()
        os.kill(os.getpid(), signal.SIGKILL)
    return grad

def mixed(part):
    return {"grad": np.ones(8), "loss": 0 if part.slot % 2 else 0.5}

data = samestep.Manifest.from_counts([999 if flaw == "data" else 1000])
settings = {"seed": int(flaw == "seed"), "slots": 8 if flaw in ("uneven", "mixed") else None}
with samestep.join(data, global_batch=20, state=state, **settings) as job:
    for step, grad in job.map_reduce(mixed) if flaw == "mixed" else job.steps(body):
        if flaw == "mixed":
            continue
        state["weights"] += grad
        state["momentum"] += flaw == "drift" and step.number == 9 and step.rank == 1
        if flaw == "replay" and step.number == 20 and not step._replayed:
            os.kill(os.getpid(), signal.SIGKILL)
"""


def run(folder, flaw, *options):
    (folder / "train.py").write_text(PROGRAM)
    command = [*SAMESTEP, "run", "--machines", "2", "--workers", "2", "--dir", "run", *options]
    done = subprocess.run(
        [*command, "train.py", flaw], cwd=folder, capture_output=True, text=True, timeout=120
    )
    status = subprocess.check_output([*SAMESTEP, "status", "--json", "--dir", folder / "run"])
    return done.returncode, done.stdout + done.stderr, json.loads(status)


@pytest.mark.parametrize(
    ("flaw", "code", "named", "committed"),
    [
        ("retry", 4, "grad", 10),
        ("replay", 4, "step 10", 21),
        ("drift", 4, "momentum", 10),
        ("shape", 3, "grad", 10),
        ("lonely", 3, "extra", 10),
        ("uneven", 3, "extra", 10),
        ("mixed", 3, "loss", 0),
    ],
)
def test_a_flawed_program_is_stopped(tmp_path, flaw, code, named, committed):
    actual, output, status = run(tmp_path, flaw)
    assert (actual, status["committed_steps"]) == (code, committed), output
    assert named in output


@pytest.mark.parametrize(("flaw", "named"), [("seed", "seed"), ("data", "manifest")])
def test_a_changed_resume_is_refused_and_loses_nothing(tmp_path, flaw, named):
    code, _, before = run(tmp_path, "none", "--until", "10")
    assert (code, before["committed_steps"]) == (75, 10)
    code, output, after = run(tmp_path, flaw)
    assert (code, after["digest"]) == (2, before["digest"]), output
    assert named in output
    code, output, after = run(tmp_path, "none")
    assert (code, after["committed_steps"]) == (0, 50), output
