"""A guard that the source shows, around a loop that is not called by its name."""

import pytest

PROGRAM = """
import os, numpy as np, samestep

state, name = {{"w": np.zeros(1)}}, "sum"
add = getattr(np, name)

class Runner:
    def fit(self, job):
        for _, total in job.map_reduce(lambda part: {{"g": add(part.ids)}}):
            state["w"] += total["g"]

tasks = {{"sum": Runner().fit}}
data = samestep.Manifest.from_counts([8])
with samestep.join(data, seed=1, global_batch=2, slots=2, state=state) as job:
    if not os.path.exists("exported"):
        {call}(job)
    np.savetxt("exported", state["w"], "%d")
"""


@pytest.mark.slow
@pytest.mark.parametrize("call", ["Runner().fit", "tasks[name]"])
def test_a_refused_rerun_keeps_the_export(shell, call):
    (shell.folder / "train.py").write_text(PROGRAM.format(call=call))
    line = "run", "--dir", "run", "--coordinators", 1, "train.py"
    shell.run(*line)
    shell.run(*line, "a new argument", code=2)
    assert (shell.folder / "exported").read_text() == "28\n"
