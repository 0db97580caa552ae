"""A job of `samestep.torch.train` ends as one that updates by itself, whatever faults it meets."""

import pytest

pytest.importorskip("torch")

from .training import draw, judge

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("seed", [0, pytest.param(1, marks=pytest.mark.search), 2])
def test_train_under_random_faults_gives_the_bits_of_backward(tmp_path, seed):
    """The last seed is on the stand-in for a device."""
    plan = draw(seed, steps=60)
    struck = judge(tmp_path, plan)
    if not struck["change loops"]:
        # That fault came too late: under `balance` the job can end, rightly, during an earlier
        # pause. A longer job meets the same faults at the same steps.
        struck = judge(tmp_path / "longer", plan | {"steps": 240})
    assert struck.total() > struck["change loops"] > 0
