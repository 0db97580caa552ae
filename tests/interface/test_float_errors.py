"""A program's own settings for NumPy's float errors do not reach samestep's arithmetic."""

import pytest

from . import small_jobs

pytestmark = pytest.mark.slow

SUMS = """
import numpy as np
import samestep

TYPES = np.float16, np.float32, np.float64
values = {
    f"{kind.__name__} {size}": np.resize(np.array(ends, kind), size)
    for kind in TYPES for size in (4, 100_000)
    for ends in [(np.finfo(kind).max, np.finfo(kind).smallest_subnormal, np.inf, np.nan)]
}
zeros = {key: np.zeros_like(value) for key, value in values.items()}
np.seterr(all="raise")
data = samestep.Manifest.from_counts([24])
with samestep.join(data, seed=1, global_batch=6, slots=6, state=None) as job:
    for step, _ in job.map_reduce(lambda part: values if part.slot < 2 else zeros):
        job.evaluate(data, lambda part: {k: x[:4] for k, x in values.items()}, batch=4)
"""
TRAIN = """
import numpy as np, torch
import samestep

np.seterr(all="raise")
model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.1)
loss = lambda part: model.bias.sum() * 1e-45 * (part.slot == 0)
data, state = samestep.Manifest.from_counts([24]), {"model": model, "optimizer": optimizer}
with samestep.join(data, seed=1, global_batch=6, slots=6, state=state) as job:
    list(samestep.torch.train(job, model, optimizer, loss, clip=1))
"""


def test_sums_may_overflow(shell):
    (shell.folder / "train.py").write_text(SUMS)
    assert "finished after 4 steps" in small_jobs.run(shell).out


def test_a_mean_gradient_may_underflow(shell):
    pytest.importorskip("torch")
    (shell.folder / "train.py").write_text(TRAIN)
    assert "finished after 4 steps" in small_jobs.run(shell).out
