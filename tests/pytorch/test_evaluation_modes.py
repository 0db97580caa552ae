"""Training cannot tell that an evaluation ran, even if its function sets the layers' modes."""

import pytest

pytest.importorskip("torch")

JOB = """
import torch, samestep

model = torch.nn.Sequential(torch.nn.Dropout(0.5), torch.nn.Dropout(0.5).eval())

def settings():
    return [model.training, model[0].training, model[1].training, model[1].p]

def measure(part):
    found = settings() == first
    model.train(part.slot % 2 == 0)
    model[1].p = 0.1
    return {"as found": int(found)}

data, first = samestep.Manifest.from_counts([8]), settings()
with samestep.join(data, seed=1, global_batch=4, state={"model": model}) as job:
    for _ in job.map_reduce(lambda part: {"count": 1}):
        print("pass", job.evaluate(data, measure, batch=2)["as found"], settings() == first)
"""


@pytest.mark.slow
def test_each_part_and_the_loop_find_the_settings_that_the_call_found(shell):
    (shell.folder / "job.py").write_text(JOB)
    assert shell.run("run", "--dir", "run", "job.py").out.count("pass 4 True") == 2
