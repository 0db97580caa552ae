"""A job of `samestep.torch.train` ends as one that updates by itself, whatever faults it meets."""

import pytest

pytest.importorskip("torch")

from .training import draw, judge

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("seed", [0, 1, 2])  # The last is on the stand-in for a device.
def test_train_under_random_faults_gives_the_bits_of_backward(tmp_path, seed):
    struck = judge(tmp_path, draw(seed, steps=60))
    assert struck.total() > struck["change loops"] > 0
