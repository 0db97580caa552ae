"""The commands on a job that names a checkpoint, changes folder, and ends with a `break`."""

import json

import pytest

import samestep

pytestmark = pytest.mark.slow
PROGRAM = """
import os, sys
import numpy as np
import samestep

last = int(sys.argv.pop())
os.makedirs("outputs", exist_ok=True)
os.chdir("outputs")
state = {"count": np.zeros(1)}
manifest = samestep.Manifest.from_counts([48])
with samestep.join(manifest, seed=1, global_batch=4, slots=2, state=state) as job:
    for step, total in job.map_reduce(lambda part: {"records": len(part.ids)}):
        state["count"] += total["records"]
        if step.number in (1, 3):
            job.checkpoint("best")
        if step.number == last:
            break
print("after the loop", state["count"][0])
"""


@pytest.fixture
def broken(shell):
    """Runs the program until it breaks in the pass for step `last`."""
    (shell.folder / "job.py").write_text(PROGRAM)

    def run(folder, last, *options):
        return shell.run(
            "run", "--dir", folder, "--coordinators", 1, "--workers", 2, *options, "job.py", last
        )

    return run


@pytest.mark.parametrize("last", [6, 11])
def test_the_step_that_breaks_is_replayed_without_what_follows_the_loop(shell, broken, last):
    broken("run", last)
    for step in 2, last - 1, last:
        out = shell.run("replay", "--dir", "run", "--step", step).out
        assert "gave the bits" in out and "after the loop" not in out


@pytest.mark.parametrize("at", [2, 5, 7])
def test_a_fork_goes_on_past_its_parents_break(shell, broken, at):
    broken("run", 6)
    shell.run("fork", "run", "--at", at, "--dir", "fork")
    assert "after the loop 40.0" in broken("fork", 9).out
    shell.run("verify", "--dir", "fork")
    assert "agree on their first 7" in shell.run("diff", "run", "fork").out
    if at > 4:
        with pytest.raises(samestep.DataError, match="before it was forked"):
            samestep.load_state(shell.folder / "fork", "best")
    else:
        assert samestep.load_state(shell.folder / "fork", "best")["count"] == 16


def test_a_named_checkpoint_is_loaded_drawn_and_missed(shell, broken):
    broken("run", 6, "--self-test")
    run = shell.folder / "run"
    assert [samestep.load_state(run, which)["count"] for which in ("best", None)] == [16, 28]
    with pytest.raises(samestep.DataError, match=r"named 'worst'.*\['best'\]"):
        samestep.load_state(run, "worst")
    assert "best at step 4" in shell.run("status", "--dir", "run").out
    shell.run("timeline", "--dir", "run")
    events = json.loads((shell.folder / "timeline.json").read_text())["traceEvents"]
    assert {event["name"] for event in events} >= {
        "checkpoint of step 4 'best'",
        "step 2 awaits a restored worker",
        "the program left its loop before step 7",
    }
    shell.run("verify", "--dir", "run")
    next(run.rglob("step-000000004-*")).unlink()
    assert "named 'best', of step 4, is missing" in shell.run("verify", "--dir", "run", code=1).out
