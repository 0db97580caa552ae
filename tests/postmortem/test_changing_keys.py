"""A key that the job has long stopped using is still named by every command."""

import pytest

pytestmark = pytest.mark.slow

JOB = """
import os
import samestep

def values(part):
    step = state["step"]
    odd = step == int(os.environ.get("ODD_STEP", -1))
    return {f"loss {step // 2}": 1.0 + odd, "count": 1}

state = {"step": 0}
with samestep.join(samestep.Manifest.from_counts([8]), seed=1, global_batch=1, state=state) as job:
    for _ in job.map_reduce(values):
        state["step"] += 1
"""


def test_show_diff_and_replay_name_an_old_key(shell):
    """Step 3 has the keys of step 2, so its own commit does not list them."""
    (shell.folder / "job.py").write_text(JOB)
    odd, layout = {"ODD_STEP": "3"}, ("--workers", 1, "--coordinators", 1)
    shell.run("run", "--dir", "run", *layout, "job.py")
    shell.run("run", "--dir", "other", *layout, "job.py", env=odd)
    shown = shell.run("show", "--dir", "run", "--step", 3, "--json").json
    assert (shown["keys"], shown["scalars"]) == (["count", "loss 1"], {"count": 1, "loss 1": 1.0})
    assert shell.run("diff", "run", "other", "--json", code=1).json["keys"] == ["loss 1"]
    replay = shell.run("replay", "--dir", "run", "--step", 3, env=odd, code=4)
    assert "for key 'loss 1'" in replay.err
