"""A pass spoils the state, the next step fails on it, and the user mends that pass."""

import re

import pytest

PROGRAM = """
import samestep

state = {"w": 1.0}


def gradient(part):
    assert state["w"] < 1e9, "it has diverged"
    return {"g": float(part.ids.sum())}


data = samestep.Manifest.from_counts([160])
with samestep.join(data, seed=1, global_batch=8, slots=4, balance=True, state=state) as job:
    for step, total in job.map_reduce(gradient):
        state["w"] += float(total["g"]) * (1e9 if step.number == SPOILT else 1)
"""


@pytest.mark.slow
def test_the_refusal_names_a_fork_that_runs_the_pass_again(shell):
    """The stop records the spoilt state, as a pause does. So a fork at that step fails too."""

    def run(folder, spoilt, code, *options):
        (shell.folder / "train.py").write_text(PROGRAM.replace("SPOILT", spoilt))
        options = "--workers", 2, "--coordinators", 1, "--no-self-test", *options
        return shell.run("run", "--dir", folder, *options, "train.py", code=code)

    run("run", "11", 75, "--until", 12)
    assert "it has diverged" in run("run", "11", 1).err
    advice = re.search(r"the pass of step 11 .*`samestep fork --at (\d+)`", run("run", "-1", 4).err)
    assert advice
    shell.run("fork", "run", "--at", advice[1], "--dir", "fork")
    assert run("fork", "-1", 0).out.split()[-1] == run("sound", "-1", 0).out.split()[-1]
