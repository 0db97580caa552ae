"""No change at a resume or a fork costs a slot or a pass."""

import pytest

from . import relaunches


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
def test_every_slot_and_every_pass_through_resumes_and_forks(tmp_path, seed):
    relaunches.judge(tmp_path, seed, launches=4)
